# A missing cluster record shortened the retention window

**Found by** an independent model that reviewed the design.

**Symptom.** In a bucket without `catalog/cluster`, a window of 30 days became `--retention`, and cleanup deleted the rest.

**Cause.** An absent record was taken for a new cluster.

**Fix.** Beside a tenant, an absent record gives a window that only `retention set` makes known. The existing unknown
window was not enough: `bunting up` attests that its flag never changed, which says nothing about requests.

**Cost.** One listing per read while the record is absent.

**Test.** `missing_cluster_record_pauses_cleanup_until_the_window_is_set`.
