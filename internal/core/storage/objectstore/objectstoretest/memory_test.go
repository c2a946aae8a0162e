package objectstoretest_test

import (
	"testing"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore/objectstoretest"
)

func TestMemoryFulfillsContract(t *testing.T) {
	objectstoretest.RunContractTests(t, func(*testing.T) objectstore.Backend { return &objectstoretest.Memory{} })
}
