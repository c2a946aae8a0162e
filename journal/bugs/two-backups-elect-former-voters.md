# Two backups and a lagging voter lost committed records

**Found by** an independent tester (a model) of the recorded limits; [small-configurations.md](../small-configurations.md) had it.

**Symptom.** A partition grew from three to five replicas. Two restored disks and the third former voter, which had missed the change, elected a
leader.

**Cause.** Only one or two voters had their configuration confirmed.

**Fix.** Any half whose majority is recovering or absent needs the confirmation. The controller group surveys its peers with up to three voters,
because five tolerate two old disks. The simulator restores backups of every former configuration.

**Failed attempt.** With only the controller's confirmation, simulator seed 6 failed: five voters must recover from an orderly reboot without one, but
their controller group of three could not. Such groups can use a survey that tolerates one silent peer.

**Cost.** A partition whose majority has rebooted needs a controller leader once. A rebooted cluster of three nodes waits 2 s for its survey.

**Test.** `TestTwoBackupsAndALaggingVoterElectNoLeader`. With the limit of two voters, the former voters elect a leader. The tester's reproduction
held in 3 of 3 runs.
