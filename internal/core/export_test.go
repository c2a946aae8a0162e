package core

// GetMinRateDivisor is exported for package core_test, which can import coretest.
var GetMinRateDivisor = (*Core).getMinRateDivisor
