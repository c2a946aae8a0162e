package admin

import (
	"net/http"

	"github.com/churnlog/churnlog/internal/auth"
	"github.com/churnlog/churnlog/internal/core"
)

// ListRouteRoles returns the role that each pattern requires.
func ListRouteRoles() map[string]auth.Role {
	roles := map[string]auth.Role{}
	for role, handlers := range (&server{Config: Config{Core: &core.Core{}, Metrics: http.NotFoundHandler()}}).listRoutes() {
		for pattern := range handlers {
			roles[pattern] = role
		}
	}
	return roles
}
