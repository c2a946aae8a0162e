package admin

import (
	"net/http"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/core"
)

// ListRouteRoles returns the role that each pattern requires.
func ListRouteRoles() map[string]account.Role {
	roles := map[string]account.Role{}
	for required, handlers := range (&server{backend: &backend{Config{Core: &core.Core{}, Metrics: http.NotFoundHandler()}}}).listRoutes() {
		for pattern := range handlers {
			if roles[pattern] = account.RoleNone; required != (requirement{}) {
				roles[pattern] = required[0].GetMinRole()
			}
		}
	}
	return roles
}
