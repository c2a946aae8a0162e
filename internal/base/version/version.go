// Package version says which releases can run together.
//
// A cluster version names one set of formats: the peer protocol, the replicated commands
// and the stored files. A release supports a range of them. A node writes only formats of
// the version that its cluster has activated, so until the next one is activated, any
// node can go back to the previous release.
package version

import (
	"fmt"
	"runtime/debug"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// ErrUnsupported marks a cluster version that a release does not support.
var ErrUnsupported = errcode.New("unsupported_version", "unsupported cluster version")

// Number is a cluster version.
type Number uint32

// Range is an inclusive range of cluster versions.
type Range struct {
	Min Number `cbor:"1,keyasint" json:"min"`
	Max Number `cbor:"2,keyasint" json:"max"`
}

// String returns "1" or "1 to 2".
func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprint(r.Min)
	}
	return fmt.Sprintf("%d to %d", r.Min, r.Max)
}

// Check returns nil if a release that supports r can run in a cluster at clusterVersion.
func (r Range) Check(clusterVersion Number) error {
	advice := "install a newer release"
	if clusterVersion < r.Min {
		advice = "install an older release first, and run `churnlog upgrade finalize`"
	} else if clusterVersion <= r.Max {
		return nil
	}
	return fmt.Errorf("%w: the cluster has version %d, and the node supports %s; %s", ErrUnsupported, clusterVersion, r, advice)
}

// Negotiate returns the highest version that is in both ranges. It refuses a peer that predates the previous release.
func Negotiate(offered, accepted Range) (Number, error) {
	highest := min(offered.Max, accepted.Max)
	if highest < max(offered.Min, accepted.Min) {
		return 0, fmt.Errorf("%w: the dialing node offers %s, and its peer accepts %s; upgrade the older one", ErrUnsupported, offered, accepted)
	}
	if highest < min(previousReleaseMax, accepted.Max) {
		return 0, fmt.Errorf("%w: the peer supports no version above %d; upgrade all nodes to a release with version %d first",
			ErrUnsupported, highest, previousReleaseMax)
	}
	return highest, nil
}

// GetRelease returns the version of the module from which this binary was built.
func GetRelease() string {
	if build, hasBuildInfo := debug.ReadBuildInfo(); hasBuildInfo && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}
