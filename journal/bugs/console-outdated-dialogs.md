# Three dialogs of the console acted on outdated state

**Found by.** A model that read the console's code. Browser tests then reproduced each.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a refusal, **Apply undo** was enabled with no preview | Only a result updated the button | A refusal disables it, and offers a new preview. After a lost response it stays enabled, because the repetition tells the outcome | `identity::a_refused_undo_needs_a_new_preview` |
| **Compare** read whichever branches had the names by then | The request had no IDs, and the controller checked none | Both are sent and checked | `identity::a_comparison_refuses_another_branch_of_the_same_name` |
| With lost responses, the expiry values A, B and A again left B, with success | One idempotency key served the whole dialog, so the third request repeated the first | Other values than the previous attempt's get a new key, and the notice says that the earlier attempt may have been applied | `outcomes::an_edited_dialog_sends_a_new_change` |

A first guess was that any edit returned the first request's result. It does not, because the operation's ID covers the body.

**Cost.** None. A controller of the previous release ignores the IDs of a comparison.
