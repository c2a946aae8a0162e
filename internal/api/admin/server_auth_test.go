package admin_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

func TestOnlyProbesAreOpenAndOnlyAdminMakesChanges(t *testing.T) {
	for pattern, role := range admin.ListRouteRoles() {
		require.Equal(t, pattern == "GET /healthz" || pattern == "GET /readyz" || pattern == "GET /readyz/voters", role == account.RoleNone, pattern)
		if !strings.HasPrefix(pattern, "GET ") || strings.Contains(pattern, "/debug/") || strings.Contains(pattern, "/users") {
			require.Equal(t, account.RoleAdmin, role, pattern)
		}
	}
}

func TestEveryRouteChecksCredentialsAndRole(t *testing.T) {
	t.Parallel()
	ctx, n := nodetest.NewContext(t), nodetest.StartSecuredCluster(t, 1)[0]
	for _, role := range account.UserRoles {
		_, err := n.NewClient().CreateUser(ctx, admin.CreateUserRequest{Name: role.String(), Role: role.String(), Password: authtest.Password})
		require.NoError(t, err)
	}
	foreign, err := auth.LoadSecretCredentials(authtest.GenerateSecretFile(t))
	require.NoError(t, err)
	foreignName, foreignPassword := foreign.GetLogin()
	client := &http.Client{Transport: &http.Transport{DialTLSContext: n.LoadCredentials().DialTLS}}
	defer client.CloseIdleConnections()
	getStatus := func(pattern, userName, password string) int {
		method, path, _ := strings.Cut(strings.TrimSuffix(pattern, "{$}"), " ")
		request, err := http.NewRequestWithContext(ctx, method, "https://"+n.AdminListenAddress+path+"?seconds=1", nil)
		require.NoError(t, err)
		if userName != "" {
			request.SetBasicAuth(userName, password)
		}
		response, err := client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.Equal(t, response.StatusCode == http.StatusUnauthorized, response.Header.Get("WWW-Authenticate") != "", pattern)
		return response.StatusCode
	}

	roles := admin.ListRouteRoles()
	roles["GET /absent"], roles["PUT /healthz"], roles["GET /debug/pprof/heap"] = account.RoleMonitor, account.RoleMonitor, account.RoleAdmin
	for pattern, minRole := range roles {
		if minRole == account.RoleNone {
			require.Equal(t, http.StatusOK, getStatus(pattern, "", ""), pattern)
			continue
		}
		for userName, password := range map[string]string{"": "", "admin": "wrong password", "absent": authtest.Password, foreignName: foreignPassword} {
			require.Equal(t, http.StatusUnauthorized, getStatus(pattern, userName, password), "%s as %q", pattern, userName)
		}
		for _, role := range account.UserRoles {
			status := getStatus(pattern, role.String(), authtest.Password)
			require.NotEqual(t, http.StatusUnauthorized, status, "%s as %s", pattern, role)
			require.Equal(t, !role.Includes(minRole), status == http.StatusForbidden, "%s as %s", pattern, role)
		}
	}
}

func TestReboundWebPageCannotRead(t *testing.T) {
	t.Parallel()
	n := nodetest.StartCluster(t, 1)[0]
	require.Equal(t, "forbidden_origin", requireJSON(t, n, http.StatusForbidden, "GET /v1/cluster", "", "Host: rebound.example:9094")["code"])
	for _, host := range []string{"LocalHost:1", "[::1]:1", n.AdminListenAddress} {
		requireJSON(t, n, http.StatusOK, "GET /v1/cluster", "", "Host: "+host)
	}
}
