package kafka

import (
	"cmp"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/platform/auth"
)

// The codes of the mechanisms.
const scramSHA256, scramSHA512 = 1, 2

// scramChangeRefusal answers every change. Its request has a salt of the client's choice, which a login would reveal,
// and so that the user exists. It also lacks the role, and the verifier of the other mechanism.
var scramChangeRefusal = newRefusal(kerr.UnacceptableCredential, "churnlog derives salts itself: use `churnlog user create` or `churnlog user delete`")

func (c *connection) serveDescribeUsers(current *call, request *kmsg.DescribeUserSCRAMCredentialsRequest) error {
	ctx, cancel := c.newAdminContext(0)
	defer cancel()
	response := request.ResponseKind().(*kmsg.DescribeUserSCRAMCredentialsResponse)
	topics, refused := c.syncAuthorized(ctx, current)
	if response.ErrorCode, response.ErrorMessage = refused.code, refused.message; refused.code != 0 {
		return c.answerUnlessExiting(current, response, refused)
	}
	memory, err := c.reserveResponseElements(topics.view.CountUsers())
	if err != nil {
		return err
	}
	defer memory.Release()
	requested := request.Users
	for user := range topics.view.Users() {
		if len(request.Users) == 0 && user.HasPassword() {
			requested = append(requested, kmsg.DescribeUserSCRAMCredentialsRequestUser{Name: user.Name})
		}
	}
	credentials := []kmsg.DescribeUserSCRAMCredentialsResponseResultCredentialInfo{
		{Mechanism: scramSHA256, Iterations: auth.IterationCount}, {Mechanism: scramSHA512, Iterations: auth.IterationCount},
	}
	for _, user := range requested {
		result := kmsg.DescribeUserSCRAMCredentialsResponseResult{User: user.Name, CredentialInfos: credentials}
		if stored, _ := topics.view.GetUser(user.Name); !stored.HasPassword() {
			result.ErrorCode, result.CredentialInfos = kerr.ResourceNotFound.Code, nil
		}
		response.Results = append(response.Results, result)
	}
	return c.output.WriteResponse(current.header, response)
}

func (c *connection) serveAlterUsers(current *call, request *kmsg.AlterUserSCRAMCredentialsRequest) error {
	refused, isAnswered := cmp.Or(current.authorize(""), scramChangeRefusal), map[string]bool{}
	response := request.ResponseKind().(*kmsg.AlterUserSCRAMCredentialsResponse)
	refuseUser := func(name string) {
		if !isAnswered[name] {
			isAnswered[name] = true
			response.Results = append(response.Results, kmsg.AlterUserSCRAMCredentialsResponseResult{User: name, ErrorCode: refused.code, ErrorMessage: refused.message})
		}
	}
	for _, deletion := range request.Deletions {
		refuseUser(deletion.Name)
	}
	for _, upsertion := range request.Upsertions {
		refuseUser(upsertion.Name)
	}
	return c.output.WriteResponse(current.header, response)
}
