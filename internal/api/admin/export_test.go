package admin

import (
	"net/http"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/core"
)

// ListRouteRoles returns the role that each pattern requires.
func ListRouteRoles() map[string]account.Role {
	roles := map[string]account.Role{}
	for role, handlers := range (&server{Config: Config{Core: &core.Core{}, Metrics: http.NotFoundHandler()}}).listRoutes() {
		for pattern := range handlers {
			roles[pattern] = role
		}
	}
	return roles
}
