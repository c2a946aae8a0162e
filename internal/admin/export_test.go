package admin

import (
	"net/http"

	"github.com/churnlog/churnlog/internal/auth"
)

// ListRouteRoles returns the role that each pattern requires.
func ListRouteRoles() map[string]auth.Role {
	roles := map[string]auth.Role{}
	for role, handlers := range (&server{Config: Config{Metrics: http.NotFoundHandler()}}).listRoutes() {
		for pattern := range handlers {
			roles[pattern] = role
		}
	}
	return roles
}
