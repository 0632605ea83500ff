# A promotion's order of steps

**Problem.** The controller ordered a promotion's steps among its I/O, and the simulation had a second sequence: close, fence,
rename. A missing fence in the controller's would have passed every seed.

**Choice.** `control_protocol::promotion` has the order, from the checks of both logs to the end of the sequences' merge. The
merge itself and the maintenance job stay in the controller, behind `PromotionEnvironment`.

| Way to check the fences | Result |
|---|---|
| The procedure reports each fence to the oracle | Rejected: a procedure that omits a fence would omit its report too |
| **The simulation intercepts the write of the names** | From the moment at which the change would pass, no routed writer may hold a lease, whatever came before |

**Planted bugs.** Without the fence between closing and renaming, seed 90,008 found a stale read, the ninth of its range. Without the
replaced branch's fence before the merge, the first 60 seeds found nothing: the request has fenced that branch already, unless it was
dropped just after the write.

**Failed attempt.** A trait method that took the change as a closure, with the job's deadline as an associated type. The compiler could
not prove the controller's future `Send`.

**Cost.** Seeds from 90,000 to 99,999 take other random draws, so a direct test replaces the seed with three concurrent promotions.
The write that ends a promotion is no longer inside the merge's three attempts.
