package core

// CountDrainTargets is exported for package core_test, which can import coretest.
var CountDrainTargets = (*Core).countDrainTargets
