package version

// The cluster versions. features.go lists what each one adds.
const (
	V1 Number = iota + 1
	V2
	V3
	V4
)

// Supported is the range of this release. CONTRIBUTING.md says how to extend it.
var Supported = Range{Min: V1, Max: V4}

// previousReleaseMax is Supported.Max of the oldest release beside which this one runs.
const previousReleaseMax = V3
