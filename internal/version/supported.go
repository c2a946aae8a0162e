package version

// Supported is the range of this release. CONTRIBUTING.md says how to extend it.
var Supported = Range{Min: 1, Max: 1}
