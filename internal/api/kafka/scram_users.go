package kafka

import (
	"cmp"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

// userChangeTimeout is below the request timeout of clients. The request has none, and changes one user at a time.
const userChangeTimeout = 25 * time.Second

func (a *adminCall) describeUsers(request *kmsg.DescribeUserSCRAMCredentialsRequest) kmsg.Response {
	topics, refused := a.syncAuthorized(0)
	response := &kmsg.DescribeUserSCRAMCredentialsResponse{ErrorCode: refused.code, ErrorMessage: refused.message}
	if refused.code != 0 || !a.reserveElements(topics.view.CountUsers()) {
		return response
	}
	requested := request.Users
	for user := range topics.view.Users() {
		if len(request.Users) == 0 && user.HasPassword() {
			requested = append(requested, kmsg.DescribeUserSCRAMCredentialsRequestUser{Name: user.Name})
		}
	}
	for _, named := range requested {
		user, _ := topics.view.GetUser(named.Name)
		result := kmsg.DescribeUserSCRAMCredentialsResponseResult{User: named.Name}
		for _, mechanism := range account.Mechanisms {
			if credential, exists := user.GetCredential(mechanism); exists {
				result.CredentialInfos = append(result.CredentialInfos, kmsg.DescribeUserSCRAMCredentialsResponseResultCredentialInfo{
					Mechanism: int8(mechanism), Iterations: int32(cmp.Or(credential.Factors.IterationCount, auth.IterationCount)),
				})
			}
		}
		if !user.HasPassword() {
			result.ErrorCode = kerr.ResourceNotFound.Code
		}
		response.Results = append(response.Results, result)
	}
	return response
}

// userChange is what a request asks of one user.
type userChange struct {
	metadata.ChangeCredentials
	refused refusal
}

// parseUserChanges returns one change per user, in the order of the request.
func parseUserChanges(request *kmsg.AlterUserSCRAMCredentialsRequest) (changes []userChange) {
	indexes := map[string]int{}
	addCredential := func(userName string, credential account.Credential, err error) {
		if _, exists := indexes[userName]; !exists {
			indexes[userName], changes = len(changes), append(changes, userChange{ChangeCredentials: metadata.ChangeCredentials{Name: userName}})
		}
		switch change := &changes[indexes[userName]]; {
		case !slices.Contains(account.Mechanisms, credential.Mechanism):
			change.refused = newRefusal(kerr.UnsupportedSaslMechanism, "mechanism %d is neither SCRAM-SHA-256 nor SCRAM-SHA-512", credential.Mechanism)
		case slices.ContainsFunc(change.Credentials, func(earlier account.Credential) bool { return earlier.Mechanism == credential.Mechanism }):
			change.refused = newRefusal(kerr.DuplicateResource, "the request changes one credential of the user twice")
		case err != nil:
			change.refused = translateControllerError(err)
		default:
			change.Credentials = append(change.Credentials, credential)
		}
	}
	for _, deletion := range request.Deletions {
		addCredential(deletion.Name, account.Credential{Mechanism: account.Mechanism(deletion.Mechanism)}, nil)
	}
	for _, upsertion := range request.Upsertions {
		credential, err := auth.NewCredential(account.Mechanism(upsertion.Mechanism), int(upsertion.Iterations), upsertion.Salt, upsertion.SaltedPassword)
		addCredential(upsertion.Name, credential, err)
	}
	return changes
}

// prepareAlterUsers parses on the reader, which alone may use the salts and passwords of request.
func prepareAlterUsers(c *connection, received *call, request kmsg.Request) {
	changes := parseUserChanges(request.(*kmsg.AlterUserSCRAMCredentialsRequest))
	serveAdminAPI(func(a *adminCall, _ kmsg.Request) kmsg.Response { return a.alterUsers(changes) })(c, received, request)
}

func (a *adminCall) alterUsers(changes []userChange) kmsg.Response {
	_, requestRefusal := a.syncAuthorized(int32(userChangeTimeout.Milliseconds()))
	if requestRefusal.code == 0 && a.server.config.Authenticator == nil {
		requestRefusal = newRefusal(kerr.SecurityDisabled, "the node runs without --secret-file, so it checks no user")
	}
	response := &kmsg.AlterUserSCRAMCredentialsResponse{}
	for _, change := range changes {
		refused := cmp.Or(requestRefusal, change.refused)
		if refused.code == 0 {
			refused = a.checkExit(a.changeUser(&change.ChangeCredentials))
		}
		response.Results = append(response.Results, kmsg.AlterUserSCRAMCredentialsResponseResult{User: change.Name, ErrorCode: refused.code, ErrorMessage: refused.message})
	}
	return response
}

func (a *adminCall) changeUser(change *metadata.ChangeCredentials) refusal {
	// No user has version 0, so this only keeps an abandoned change from following the lookup.
	view, err := a.server.submitRequest(a.ctx, controller.Request{DeleteUser: &metadata.DeleteUser{Name: change.Name}})
	if err == nil {
		err = change.Validate(view) // the controller of an earlier release would not know the request
	}
	if err != nil {
		return translateControllerError(err)
	}
	user, _ := view.GetUser(change.Name)
	for _, credential := range change.Credentials {
		if _, exists := user.GetCredential(credential.Mechanism); !exists && credential.Verifier == nil {
			return newRefusal(kerr.ResourceNotFound, "the user has no credential of mechanism %d", credential.Mechanism)
		}
	}
	change.IsLimitedToRestricted = !a.call.mayList(access.AdministerCluster, "")
	a.logChange("submitting a change of a password", "user", change.Name)
	_, err = a.server.submitRequest(a.ctx, controller.Request{ChangeCredentials: change})
	return translateControllerError(err)
}
