package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

var errNotSecured = errcode.New("not_secured", "the node runs without --secret-file, so it has no secret and checks no user")

// User describes a user without its password.
type User struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// HasNoPassword means that only a client certificate or a token identifies the user.
	HasNoPassword bool `json:"no_password,omitempty"`
	// Version distinguishes users that had the same name.
	Version uint64 `json:"version"`
}

// UserList is the result of GET /v1/users.
type UserList struct {
	Users []User `json:"users"`
}

// CreateUserRequest is the body of POST /v1/users.
type CreateUserRequest struct {
	Name     string `json:"name"`
	Role     string `json:"role"`
	Password string `json:"password"`
	// HasNoPassword requires an empty Password.
	HasNoPassword bool `json:"no_password,omitempty"`
}

func describeUser(user account.User) User {
	return User{Name: user.Name, Role: user.Role.String(), HasNoPassword: !user.HasPassword(), Version: user.Version}
}

func (s *accessService) listUsers(request *http.Request) (UserList, error) {
	view, err := s.syncView(request.Context())
	if err != nil {
		return UserList{}, err
	}
	list := UserList{Users: []User{}}
	for user := range view.Users() {
		list.Users = append(list.Users, describeUser(user))
	}
	return list, nil
}

func (s *accessService) createUser(request *http.Request) (User, error) {
	if s.Authenticator == nil {
		return User{}, errNotSecured
	}
	body, err := decodeBody[CreateUserRequest](request)
	if err != nil {
		return User{}, err
	}
	creation := &metadata.CreateUser{Name: body.Name}
	if creation.Role, err = account.ParseRole(body.Role); err != nil {
		return User{}, err
	}
	view, err := s.syncView(request.Context())
	if err != nil {
		return User{}, err
	}
	if !body.HasNoPassword {
		creation.Verifiers, err = auth.DeriveVerifiers(view.GetInitialClusterID(), body.Name, body.Password)
	} else if body.Password != "" {
		err = fmt.Errorf("%w: password and no_password exclude each other", errcode.ErrInvalidArgument)
	}
	if err != nil {
		return User{}, err
	}
	view, err = s.submitChange(request, controller.Request{CreateUser: creation}, "user", creation.Name, "role", creation.Role)
	if err != nil {
		return User{}, err
	}
	user, exists := view.GetUser(body.Name)
	if !exists {
		return User{}, fmt.Errorf("user %q was created, and deleted by another request: %w", body.Name, metadata.ErrUserNotFound)
	}
	return describeUser(user), nil
}

// deleteUser succeeds without a change if the parameter "version" names a deleted user.
func (s *accessService) deleteUser(request *http.Request) (struct{}, error) {
	deletion := &metadata.DeleteUser{Name: request.PathValue("name")}
	var err error
	if deletion.Version, err = s.selectUserVersion(request, deletion.Name); err == nil {
		_, err = s.submitChange(request, controller.Request{DeleteUser: deletion}, "user", deletion.Name)
	}
	return struct{}{}, err
}

func (s *accessService) selectUserVersion(request *http.Request, name string) (uint64, error) {
	if text := request.URL.Query().Get("version"); text != "" {
		version, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return 0, fmt.Errorf("%w: version %.40q is not a decimal integer", errcode.ErrInvalidArgument, text)
		}
		return version, nil
	}
	// No user has version 0, so this only keeps an abandoned creation from following the lookup.
	view, err := s.submitBarrier(request.Context(), controller.Request{DeleteUser: &metadata.DeleteUser{Name: name}})
	if err != nil {
		return 0, err
	}
	user, exists := view.GetUser(name)
	if !exists {
		return 0, fmt.Errorf("user %q: %w", name, metadata.ErrUserNotFound)
	}
	return user.Version, nil
}

// ListUsers returns the users by ascending name.
func (c *Client) ListUsers(ctx context.Context) (UserList, error) {
	var list UserList
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: "/v1/users"}, &list)
	return list, err
}

// CreateUser returns once the user can log in through any node. It succeeds if the user
// exists with the same role and password.
func (c *Client) CreateUser(ctx context.Context, request CreateUserRequest) (User, error) {
	var user User
	err := c.Call(ctx, newReversibleRequest(http.MethodPost, "/v1/users", request), &user)
	return user, err
}

// DeleteUser resolves name once, so a retry cannot delete a later user of that name.
func (c *Client) DeleteUser(ctx context.Context, name string) (User, error) {
	user, err := c.FindUser(ctx, name)
	if errors.Is(err, metadata.ErrUserNotFound) { // unlike a lookup, a deletion revokes an abandoned creation
		if err = c.deleteUserVersion(ctx, name, 0); err == nil {
			user, err = c.FindUser(ctx, name)
		}
	}
	if err != nil {
		return User{}, err
	}
	return user, c.deleteUserVersion(ctx, name, user.Version)
}

func (c *Client) deleteUserVersion(ctx context.Context, name string, version uint64) error {
	path := fmt.Sprintf("/v1/users/%s?version=%d", url.PathEscape(name), version)
	return c.Call(ctx, Request{Method: http.MethodDelete, Path: path}, &struct{}{})
}

// FindUser returns an error that wraps metadata.ErrUserNotFound if no user has name.
func (c *Client) FindUser(ctx context.Context, name string) (User, error) {
	list, err := c.ListUsers(ctx)
	if err != nil {
		return User{}, err
	}
	index := slices.IndexFunc(list.Users, func(user User) bool { return user.Name == name })
	if index < 0 {
		return User{}, fmt.Errorf("user %q: %w", name, metadata.ErrUserNotFound)
	}
	return list.Users[index], nil
}
