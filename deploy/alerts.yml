# Prometheus alert rules. Scrape every node's --metrics-listen address in a job named bunting.
groups:
  - name: bunting
    rules:
      - alert: BuntingArchiveStalled
        expr: bunting_log_node_unarchived_bytes > 0 and rate(bunting_log_node_upload_errors_total[2m]) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot archive its log. Recent instants are not restorable."
      - alert: BuntingArchiveLag
        expr: min_over_time(bunting_log_node_unarchived_bytes[2m]) > 1024 * 1024 * 1024
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} holds {{ $value | humanize1024 }}B of log that is not archived."
      - alert: BuntingLogDiskFilling
        expr: bunting_log_node_journal_bytes / bunting_log_node_disk_budget_bytes > 0.5
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The journal of {{ $labels.instance }} is half full. Commits stall when two are full."
      - alert: BuntingLogIndexFilling
        expr: bunting_log_node_index_bytes / bunting_log_node_index_budget_bytes > 0.5
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The frame indexes of {{ $labels.instance }} use half of their memory. Busy logs stall when it is used up."
      - alert: BuntingLayerSpillFilling
        expr: bunting_page_spilled_layer_bytes / bunting_page_spill_budget_bytes > 0.5
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Layers that {{ $labels.instance }} cannot upload use half of their disk space. Commits stall when it is used up."
      - alert: BuntingLogRedundancyLost
        expr: max by (node) (bunting_controller_node_up{role="log-node"}) == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} is down. Its logs have two copies until they are repaired."
      - alert: BuntingLogUnconfirmed
        expr: increase(bunting_controller_missing_confirmations_total[2m]) > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: Branches wait for a log node that is down, because another one has restarted. Start it or, if its disk is destroyed, remove it.
      - alert: BuntingRepairIncomplete
        expr: min(bunting_controller_repair_pending) == 1
        for: 30m
        labels: { severity: page }
        annotations:
          summary: Some logs still name a lost, wiped or draining node. Add a log node if too few are left.
      - alert: BuntingVerificationFailed
        expr: increase(bunting_controller_verification_problems_total[1h]) > 0
        labels: { severity: page }
        annotations:
          summary: bunting verify found a gap in an archive, or a missing or damaged object.
      - alert: BuntingScrubFoundDamage
        expr: max(bunting_controller_scrub_damaged_tenants) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} tenants have an object that the scrubber cannot check or repair. bunting scrub status names them."
      - alert: BuntingScrubRepaired
        expr: increase(bunting_controller_scrub_repairs_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: The object store has damaged or lost an object, which the scrubber has replaced.
      - alert: BuntingScrubOverdue
        expr: max(bunting_controller_scrub_overdue_seconds) > 0
        labels: { severity: ticket }
        annotations:
          summary: A pass of the scrubber takes longer than its interval. Raise --store-scrub-rate.
      - alert: BuntingCleanupHeld
        # A held tenant is maintained hourly.
        expr: sum(increase(bunting_controller_held_cleanups_total[150m])) > 0
        for: 1d
        labels: { severity: ticket }
        annotations:
          summary: A hold has stopped a tenant's cleanup for a day, so its storage grows. The controllers' logs name it.
      - alert: BuntingLayerDamaged
        expr: increase(bunting_page_layer_damage_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} read a missing or damaged layer. Its log names the object."
      - alert: BuntingHorizonHeld
        # A held horizon is verified again hourly.
        expr: increase(bunting_controller_held_horizons_total[150m]) > 0
        labels: { severity: page }
        annotations:
          summary: "A branch has a damaged layer or manifest that cannot be rebuilt, so its log is kept. The log of {{ $labels.instance }} names the object."
      - alert: BuntingCatalogChangesNotKept
        expr: increase(bunting_controller_unkept_records_total[5m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot store a catalog change on two log nodes, so the loss of the bucket could undo it."
      - alert: BuntingIngestFailing
        expr: increase(bunting_page_ingest_errors_total[5m]) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot ingest a branch's log. Its log names the record."
      - alert: BuntingCleanupFailing
        expr: increase(bunting_controller_maintenance_failures_total[10m]) > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: Expired history is not being removed, so stored bytes grow.
      - alert: BuntingCleanupPaused
        expr: max(bunting_controller_cleanup_paused) == 1
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: No history has been deleted since the upgrade. Run bunting retention set.
      - alert: BuntingPurgeFailing
        # A branch's purge is repeated hourly, so a single failure ends before the alert fires.
        expr: increase(bunting_controller_purge_failures_total[150m]) > 0
        for: 3h
        labels: { severity: ticket }
        annotations:
          summary: The data of a deleted tenant or branch is not being removed.
      - alert: BuntingControllersDown
        expr: absent(bunting_controller_node_up)
        for: 2m
        labels: { severity: page }
        annotations:
          summary: No controller reports. Restores, failover and repair have stopped.
      - alert: BuntingPageDiskTooSmall
        expr: bunting_page_uncovered_shards > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} cannot hold its active tenants, so their reads wait for the object store. Add page nodes or disk space."
      - alert: BuntingStateUploadStalled
        expr: bunting_compute_pending_state_uploads > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} holds the only copy of unlogged tables that an earlier release staged. Its log names the error."
      - alert: BuntingSavedStateDamaged
        expr: increase(bunting_compute_saved_state_losses_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} found the saved state of a branch's unlogged tables damaged or missing. Its log names the branch."
      - alert: BuntingLimitsNotEnforced
        expr: increase(bunting_compute_unenforced_limits_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot create control groups, so computes run without CPU and memory limits."
      - alert: BuntingCertificateNotLoaded
        expr: bunting_tls_reload_failing == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot load its certificate files, and presents the previous certificate."
      - alert: BuntingCertificateExpiring
        expr: bunting_tls_certificate_expiry_time - time() < 14 * 24 * 3600
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: BuntingCommitsSlow
        expr: histogram_quantile(0.99, rate(bunting_log_node_journal_write_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} needs {{ $value | humanizeDuration }} for one journal write in a hundred. Commits wait for the second-fastest log node."
      - alert: BuntingCommitsStalled
        expr: increase(bunting_compute_log_stalls_total[5m]) > 0
        labels: { severity: page }
        annotations:
          summary: "A compute on {{ $labels.instance }} has lost its log quorum."
      - alert: BuntingWakesFailing
        expr: increase(bunting_compute_start_failures_total[5m]) > 5
        labels: { severity: page }
        annotations:
          summary: "Computes fail to start on {{ $labels.instance }}."
      - alert: BuntingStoreThrottling
        expr: sum(rate(bunting_object_store_errors_total[5m])) / sum(rate(bunting_object_store_requests_total[5m])) > 0.05
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The object store fails or throttles {{ $value | humanizePercentage }} of the requests."
      - alert: BuntingStandbyMissing
        expr: max(bunting_controller_shards_without_standby) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "No page node has the space for a standby of {{ $value }} shards of large tenants."
      - alert: BuntingNodeDown
        expr: max by (node) (bunting_controller_node_up) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} does not answer."
      - alert: BuntingBackupHoldAbandoned
        expr: increase(bunting_log_node_backup_abandoned_bytes_total[15m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has used half of its budget, and trims log that the backup lacks. The loss of the bucket would now lose commits."
      - alert: BuntingBackupSilent
        expr: bunting_log_node_backup_silence_seconds > 60
        labels: { severity: page }
        annotations:
          summary: "No backup node has called {{ $labels.instance }} for a minute. It keeps its log meanwhile, and no log is parked."
      - alert: BuntingBackupLag
        expr: max(bunting_backup_lag_seconds) > 15
        labels: { severity: page }
        annotations:
          summary: "The loss of the region would lose {{ $value | humanizeDuration }} of commits. Run `bunting backup status`."
      - alert: BuntingBackupFailing
        expr: increase(bunting_backup_failures_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot copy or delete some object. Its log names it."
