package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

func newUserCommand() *cobra.Command {
	return newParentCommand("user", "Create, list and delete the users of a secured cluster",
		newUserCreateCommand(), newUserListCommand(), newUserDeleteCommand())
}

// createdUser is the result of user create. It has a password only if that was generated.
type createdUser struct {
	admin.User
	Password string `json:"password,omitempty"`
}

func newUserCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME --role ROLE",
		Short: "Create a user for Kafka clients and the admin API",
		Long: `Create a user for Kafka clients and the admin API.

The role monitor may read metrics, cluster state and the dashboard. The role read may also
read records and use consumer groups, write may also append, and admin may do everything.
The role restricted may do only what its ACLs allow; see churnlog acl.

Without --new-password-file, a random password is generated, and is the only text on
standard output. It cannot be shown again. A user with --no-password logs in only with a
client certificate or a token.`,
		Example: `  churnlog user create shipments --role write --secret-file secret > password
  churnlog user create grafana --role monitor --new-password-file password --secret-file secret`,
		Args: requireArguments("NAME"),
	}
	role := command.Flags().String("role", "", "`role` of the user: restricted, monitor, read, write or admin (required)")
	passwordFile := command.Flags().String("new-password-file", "", "`file` with the new user's password, or - for standard input")
	hasNoPassword := command.Flags().Bool("no-password", false, "let only a client certificate or a token identify the user")
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		request := admin.CreateUserRequest{Name: arguments[0], Role: *role, HasNoPassword: *hasNoPassword}
		_, roleErr := account.ParseRole(*role)
		validateName := metadata.ValidateUserName
		if *hasNoPassword {
			validateName = metadata.ValidateSubjectName
		}
		nameErr := validateName(request.Name)
		if nameErr != nil && metadata.ValidateSubjectName(request.Name) == nil {
			nameErr = fmt.Errorf("%w; only a user with --no-password can have this name", nameErr)
		}
		if err := cmp.Or(nameErr, roleErr); err != nil {
			return usageError{err}
		}
		if options.hasPasswordWithoutUser() {
			return newUsageError("--password and --password-file authenticate the --user who runs the command; give the password of %q with --new-password-file", request.Name)
		}
		if *hasNoPassword && *passwordFile != "" {
			return newUsageError("--no-password and --new-password-file exclude each other")
		}
		if !*hasNoPassword {
			if request.Password, err = selectNewPassword(command, *passwordFile); err != nil {
				return fmt.Errorf("--new-password-file %q: %w", *passwordFile, err)
			}
		}
		user, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.User, error) {
			return client.CreateUser(ctx, request)
		})
		if err != nil {
			return err
		}
		summary := fmt.Sprintf("created user %s with the role %s\n", request.Name, escapeText(user.Role))
		if *passwordFile != "" || *hasNoPassword {
			return options.printResult(command, createdUser{User: user}, summary)
		}
		command.PrintErr(summary)
		return options.printResult(command, createdUser{user, request.Password}, request.Password+"\n")
	}
	cobra.CheckErr(command.MarkFlagRequired("role"))
	return command
}

func selectNewPassword(command *cobra.Command, path string) (string, error) {
	switch path {
	case "":
		return rand.Text(), nil
	case "-":
		return auth.ReadPassword(command.InOrStdin())
	default:
		return readPasswordFile(path)
	}
}

func newUserListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the users and their roles",
		Example: "  churnlog user list --secret-file secret",
		Args:    requireArguments(),
	}
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		list, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.UserList, error) {
			return client.ListUsers(ctx)
		})
		if err != nil {
			return err
		}
		rows := [][]any{{"NAME", "ROLE"}}
		for _, user := range list.Users {
			rows = append(rows, []any{user.Name, user.Role})
		}
		return options.printResult(command, list, formatTable(rows))
	}
	return command
}

func newUserDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "delete NAME",
		Short:   "Delete a user with its ACLs and quotas, and end its connections",
		Example: "  churnlog user delete shipments --secret-file secret",
		Args:    requireArguments("NAME"),
	}
	options := addClientFlags(command)
	command.ValidArgsFunction = options.completeArguments(listUserNames)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		user, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.User, error) {
			return client.DeleteUser(ctx, arguments[0])
		})
		if err != nil {
			return err
		}
		return options.printResult(command, user, fmt.Sprintf("deleted user %s\n", escapeText(user.Name)))
	}
	return command
}
