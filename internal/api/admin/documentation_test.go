package admin_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
)

func TestEveryRouteIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/admin-api.md")
	require.NoError(t, err)
	for pattern := range admin.ListRouteRoles() {
		route := strings.NewReplacer("{$}", "", "...}", "}").Replace(pattern)
		if strings.HasPrefix(route, "GET /debug/pprof/") {
			route = "GET /debug/pprof/" // its index lists the others
		}
		if !strings.Contains(string(page), "`"+route+"`") {
			t.Errorf("docs/admin-api.md does not list `%s`", route)
		}
	}
}
