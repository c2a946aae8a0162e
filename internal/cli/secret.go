package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

func newSecretCommand() *cobra.Command {
	rotate := newParentCommand("rotate", "Replace the secret in three steps, without a restart",
		newRotationCommand("prepare", "Step 1: add a new secret, which nodes accept but do not use yet",
			(*auth.Secrets).PrepareRotation, "give clients the output of `churnlog secret export-ca`, and run `churnlog secret rotate activate`"),
		newRotationCommand("activate", "Step 2: use the new secret, and still accept the old one",
			(*auth.Secrets).ActivateRotation, "run `churnlog secret rotate finish`"),
		newRotationCommand("finish", "Step 3: remove the old secret",
			(*auth.Secrets).FinishRotation, "give clients the output of `churnlog secret export-ca`"))
	return newParentCommand("secret", "Generate and rotate the secret of a secured cluster, and export its CA certificate",
		newSecretGenerateCommand(), newExportCACommand(), rotate, newSecretCheckCommand())
}

// newSecretFileCommand returns a command whose file is its argument or --secret-file.
func newSecretFileCommand(name, summary, example string, run func(command *cobra.Command, path string) error) *cobra.Command {
	command := &cobra.Command{Use: name + " [FILE]", Short: summary, Example: example, Args: cobra.MaximumNArgs(1)}
	path := command.Flags().String("secret-file", "", "secret `file`, if FILE is omitted")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) > 0 {
			*path = arguments[0]
		}
		if *path == "" {
			return newUsageError("the argument FILE or --secret-file is required")
		}
		return run(command, *path)
	}
	return command
}

func newSecretGenerateCommand() *cobra.Command {
	return newSecretFileCommand("generate", "Write a random secret to a new file that only its owner can read",
		"  churnlog secret generate /etc/churnlog/secret",
		func(command *cobra.Command, path string) error {
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if errors.Is(err, os.ErrExist) {
				return fmt.Errorf("%q exists and is not overwritten; `churnlog secret rotate` replaces a secret that is in use", path)
			}
			if err != nil {
				return err
			}
			if err := writeSecrets(file, auth.GenerateSecrets()); err != nil {
				return errors.Join(err, os.Remove(path))
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "created %s; give it to every node as --secret-file\n", escapeText(path))
			return err
		})
}

func newExportCACommand() *cobra.Command {
	return newSecretFileCommand("export-ca", "Print the CA certificate that clients trust, in PEM format",
		"  churnlog secret export-ca /etc/churnlog/secret > ca.pem",
		func(command *cobra.Command, path string) error {
			secrets, err := auth.ReadSecrets(path)
			if err != nil {
				return err
			}
			bundle, err := secrets.ExportCA()
			if err == nil {
				_, err = command.OutOrStdout().Write(bundle)
			}
			return err
		})
}

func newRotationCommand(name, summary string, applyStep func(*auth.Secrets) error, nextStep string) *cobra.Command {
	return newSecretFileCommand(name, summary, "  churnlog secret rotate "+name+" secret", func(command *cobra.Command, path string) error {
		secrets, err := auth.ReadSecrets(path)
		if err != nil {
			return err
		}
		if err := applyStep(secrets); err != nil {
			return fmt.Errorf("secret file %q: %w", path, err)
		}
		if err := replaceSecrets(path, secrets); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "updated %s\nCopy it to every node and run `churnlog secret check`. Then %s.\n", escapeText(path), nextStep)
		return err
	})
}

func newSecretCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "check --secret-file FILE",
		Short:   "Wait until every live node has loaded the same secrets as --secret-file",
		Example: "  churnlog secret check --secret-file secret --admin host-1:9094",
		Args:    requireArguments(),
	}
	options, allowsStale := addClientFlags(command), addAllowStaleFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		keyring, err := auth.OpenKeyring(auth.KeyringConfig{SecretFile: options.secretFile})
		if err != nil {
			return err
		}
		list, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.NodeList, error) {
			return client.WaitForSecrets(ctx, keyring.ListSecretIDs(), *allowsStale)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, list, fmt.Sprintf("all %d live nodes have loaded this secret file\n", len(list.Nodes)))
	}
	cobra.CheckErr(command.MarkFlagRequired("secret-file"))
	return command
}

// writeSecrets syncs and closes file.
func writeSecrets(file *os.File, secrets *auth.Secrets) error {
	_, err := file.Write(secrets.Encode())
	return errors.Join(err, file.Sync(), file.Close())
}

// replaceSecrets is atomic. It keeps the owner and mode of the file, so that a node that
// runs as another user can still read it.
func replaceSecrets(path string, secrets *auth.Secrets) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	temporary, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer os.Remove(temporary.Name())
	owner := info.Sys().(*syscall.Stat_t)
	err = errors.Join(temporary.Chown(int(owner.Uid), int(owner.Gid)), temporary.Chmod(info.Mode()), writeSecrets(temporary, secrets))
	if err != nil {
		return err
	}
	return os.Rename(temporary.Name(), path)
}
