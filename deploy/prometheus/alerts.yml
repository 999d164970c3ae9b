# Each summary names a section that docs/runbook.md links to.
groups:
  - name: decant
    rules:
      - alert: DecantActorsStopped
        expr: max(decant_dead_nodes) > 0
        for: 1m
        annotations: { summary: 'A dead node is not being recovered. See "Lost nodes and disks".' }
      - alert: DecantDirectoryUnreachable
        expr: count(decant_directory_reachable == 0) > 0
        for: 30s
        annotations: { summary: 'Nothing can move or fail over. See "etcd is down".' }
      - alert: DecantReplicasShort
        expr: decant_replicas_short > 0
        for: 2m
        annotations: { summary: 'A log lacks replicas. See "Lost nodes and disks".' }
      - alert: DecantDrainLate
        expr: decant_drain_seconds > 90
        annotations: { summary: 'See "A drain that does not end".' }
      - alert: DecantProblem
        expr: decant_problems > 0 or decant_stuck == 1
        for: 1m
        annotations: { summary: 'Run `decant status`. See "Halted, waiting and quarantined actors".' }
      - alert: DecantGarbageStays
        expr: decant_garbage_overdue_seconds > 600
        annotations: { summary: 'The object store grows. See "Garbage collection has stopped".' }
      - alert: DecantNodeSick
        expr: decant_sick == 1
        for: 1m
        annotations: { summary: 'A node is far slower than its peers. See "A sick node".' }
      - alert: DecantWarning
        expr: decant_warnings > decant_sick
        for: 10m
        annotations: { summary: 'Run `decant status`. See "Certificates and keys".' }
      - alert: DecantCommitsSlow
        expr: histogram_quantile(0.99, sum by (le, instance) (rate(decant_commit_seconds_bucket[5m]))) > 0.016
        for: 10m
        annotations: { summary: 'Every message waits over a frame for its commit. See "Sizing".' }
