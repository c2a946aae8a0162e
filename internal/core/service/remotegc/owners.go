package remotegc

import (
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

// ForeignOwnerWarning describes a store with an owner token that the cluster has not committed.
const ForeignOwnerWarning = "no objects are deleted, because a copy of this cluster with the same ID uses the store, or this cluster was restored " +
	"or recovered to an earlier state; stop or fork any copy, and then run `churnlog remote-storage clear-owners`"

// listOwnerKeys returns the keys of the view's tokens, newest first.
func listOwnerKeys(view *metadata.View) (keys []string) {
	for _, token := range view.Settings.RemoteStore.OwnerTokens {
		if token != (identity.Token{}) {
			keys = append(keys, fmt.Sprintf("%s%x", objectstore.FormatOwnersPrefix(view.ClusterID), token[:]))
		}
	}
	return keys
}

// writeOwnerToken replaces the view's older tokens in the store with its newest.
func writeOwnerToken(session *objectstore.Session, view *metadata.View) error {
	keys := listOwnerKeys(view)
	if len(keys) == 0 {
		return nil
	}
	if err := session.PutBytes(keys[0], nil); err != nil {
		return err
	}
	return session.DeleteObjects(keys[1:])
}

// FindForeignOwners returns the listed owner keys that view lacks. view must be newer than the listing.
func FindForeignOwners(view *metadata.View, listedKeys []string) []string {
	ownKeys := listOwnerKeys(view)
	return slices.DeleteFunc(slices.Clone(listedKeys), func(key string) bool { return slices.Contains(ownKeys, key) })
}
