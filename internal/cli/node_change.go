package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	removedState    = "removed"
	obstacleTimeout = 5 * time.Second
)

func newNodeDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NAME",
		Short: "Move every leader and replica off a node",
		Long: `Move every leader and replica off a node.

The node stays a member and receives no replica until "churnlog node undrain". No group
loses a voter, so the drain needs enough other nodes and disk space. The command says at
once what is missing, and the drain continues when that is added.`,
		Example: "  churnlog node drain host-3 --dry-run\n  churnlog node drain host-3 --wait",
	}
	isDryRun := command.Flags().Bool("dry-run", false, "list the moves and change nothing; fail if the drain could not finish")
	options := bindDepartureCommand(command, func(call nodeCall) error {
		if *isDryRun {
			return call.previewDrain()
		}
		return call.runChange(func(ctx context.Context, client *admin.Client) (admin.NodeResult, string, error) {
			result, err := client.DrainNode(ctx, call.selector)
			if err == nil {
				err = call.printDrainObstacles(ctx, client, result)
			}
			if err == nil && call.isWaiting {
				err = client.WaitUntilPredecessorsAreRemoved(ctx, result.NodeSelector)
			}
			if err != nil || result.IsRetired || !call.isWaiting {
				return result, "draining", err
			}
			return result, "drained", client.WaitUntilDrained(ctx, result.NodeID)
		})
	})
	options.addWaitFlag(command, "the node is drained")
	return command
}

func newNodeUndrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "undrain NAME",
		Short:   "Cancel a drain, so that the node receives replicas again",
		Example: "  churnlog node undrain host-3\n  churnlog status --wait-for balanced",
	}
	bindNodeCommand(command, func(call nodeCall) error {
		return call.runChange(func(ctx context.Context, client *admin.Client) (admin.NodeResult, string, error) {
			result, err := client.UndrainNode(ctx, call.selector)
			return result, "not draining", err
		})
	})
	return command
}

func newNodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Drain a node and retire its incarnation",
		Long: `Drain a node and retire its incarnation.

The node may be dead. If it runs, it exits with status 0 afterwards. A removal cannot be
canceled: the machine returns as a new incarnation, with an empty data directory. So it is
refused for a live node if fewer active nodes would remain than a topic has replicas, or
if their disks are too full. With --wait, it starts when enough nodes have joined.`,
		Example: `  churnlog node remove host-3 --wait

  # Safe to repeat after host-3 was rebuilt
  churnlog node remove host-3 --node-id 17 --wait`,
	}
	options := bindDepartureCommand(command, func(call nodeCall) error {
		return call.runChange(func(ctx context.Context, client *admin.Client) (admin.NodeResult, string, error) {
			result, err := call.startRemoval(ctx, client)
			if err == nil {
				err = call.printDrainObstacles(ctx, client, result)
			}
			if err == nil && call.isWaiting {
				err = client.WaitUntilPredecessorsAreRemoved(ctx, result.NodeSelector)
			}
			if err != nil || result.IsRetired || !call.isWaiting {
				return result, "being removed", err
			}
			result.IsRetired = true
			return result, removedState, client.WaitUntilRemoved(ctx, result.NodeID)
		})
	})
	options.addWaitFlag(command, "the node is removed")
	return command
}

// nodeCall is one invocation of a command that acts on one node.
type nodeCall struct {
	*clientOptions
	command  *cobra.Command
	selector admin.NodeSelector
	// acceptsMissingName is --if-exists without --node-id.
	acceptsMissingName bool
}

// bindNodeCommand gives command the argument NAME, --node-id and the client flags.
func bindNodeCommand(command *cobra.Command, run func(nodeCall) error) *clientOptions {
	nodeID := command.Flags().Uint64("node-id", 0, "act only on the incarnation with this `ID`, and succeed if it is retired; NAME is then optional")
	options := addClientFlags(command)
	command.ValidArgsFunction = options.completeArguments(listNodeNames)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		selector, err := parseNodeSelector(command, arguments, identity.NodeID(*nodeID))
		if err != nil {
			return err
		}
		return run(nodeCall{clientOptions: options, command: command, selector: selector})
	}
	return options
}

// bindDepartureCommand is bindNodeCommand with the flag --if-exists.
func bindDepartureCommand(command *cobra.Command, run func(nodeCall) error) *clientOptions {
	acceptsMissingNode := command.Flags().Bool("if-exists", false, "succeed without effect if no member has the name")
	return bindNodeCommand(command, func(call nodeCall) error {
		call.acceptsMissingName = *acceptsMissingNode && call.selector.NodeID == 0
		err := run(call)
		if call.acceptsMissingName && errors.Is(err, metadata.ErrNodeNotFound) {
			return call.printResult(command, admin.NodeResult{NodeSelector: call.selector}, fmt.Sprintf("%s is not a member\n", call.selector))
		}
		return err
	})
}

// runChange prints the result of change, whose state completes the sentence "the node is ...".
func (c nodeCall) runChange(change func(context.Context, *admin.Client) (result admin.NodeResult, state string, err error)) error {
	var state string
	result, err := callCluster(c.command, c.clientOptions, func(ctx context.Context, client *admin.Client) (result admin.NodeResult, err error) {
		if c.acceptsMissingName { // unlike a change, a preview does not wait for the node to join
			if _, err := client.PreviewDrain(ctx, c.selector); err != nil {
				return result, err
			}
		}
		result, state, err = change(ctx, client)
		return result, err
	})
	if err != nil {
		return err
	}
	if result.IsRetired && state != removedState {
		state = "already " + removedState
	}
	return c.printResult(c.command, result, fmt.Sprintf("%s is %s\n", result.NodeSelector, state))
}

// printDrainObstacles prints what hinders a drain or removal that has started, unless the preview exceeds obstacleTimeout.
func (c nodeCall) printDrainObstacles(ctx context.Context, client *admin.Client, result admin.NodeResult) error {
	if result.IsRetired {
		return nil
	}
	previewCtx, cancel := context.WithTimeout(ctx, obstacleTimeout)
	defer cancel()
	preview, err := client.PreviewDrain(previewCtx, result.NodeSelector)
	if err != nil && previewCtx.Err() != nil && ctx.Err() == nil {
		c.display.PrintWarning(fmt.Sprintf("the controller did not say within %s whether the other nodes have room; `churnlog move list` shows blocked moves", obstacleTimeout))
		return nil
	}
	if shortage := preview.Check(); shortage != nil {
		c.display.PrintWarning(shortage.Error() + ". " + capacityHint)
	}
	c.printWarnings(preview)
	return err
}

// startRemoval waits for a spare node if --wait is set, and says so at the first refusal.
func (c nodeCall) startRemoval(ctx context.Context, client *admin.Client) (admin.NodeResult, error) {
	if !c.isWaiting {
		return client.RemoveNode(ctx, c.selector)
	}
	var warning sync.Once
	return client.RemoveNodeWhenPossible(ctx, c.selector, func(refusal error) bool {
		warning.Do(func() {
			c.display.PrintWarning(refusal.Error() + ". The removal starts once `churnlog serve --join` has added enough.")
		})
		return true
	})
}

func (c nodeCall) previewDrain() error {
	preview, err := callCluster(c.command, c.clientOptions, func(ctx context.Context, client *admin.Client) (admin.DrainPreview, error) {
		preview, err := client.PreviewDrain(ctx, c.selector)
		c.printWarnings(preview)
		return preview, err
	})
	if err != nil {
		return err
	}
	return cmp.Or(c.printResult(c.command, preview, formatMoves(preview.MoveList)), preview.Check())
}

func (c nodeCall) printWarnings(preview admin.DrainPreview) {
	for _, warning := range preview.Warnings {
		c.display.PrintWarning(warning)
	}
}

func parseNodeSelector(command *cobra.Command, arguments []string, nodeID identity.NodeID) (admin.NodeSelector, error) {
	selector := admin.NodeSelector{NodeID: nodeID}
	if nodeID == 0 && command.Flags().Changed("node-id") {
		return selector, newUsageError("--node-id must be positive")
	}
	if nodeID != 0 && len(arguments) == 0 {
		return selector, nil
	}
	if err := requireArguments("NAME")(command, arguments); err != nil {
		return selector, err
	}
	selector.Name = arguments[0]
	if err := metadata.ValidateNodeName(selector.Name); err != nil {
		return selector, usageError{err}
	}
	return selector, nil
}
