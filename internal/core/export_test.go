package core

// ListCopyPolicies is exported for package core_test, which can import coretest.
var ListCopyPolicies = (*Core).listCopyPolicies
