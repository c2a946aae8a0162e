package monitoring

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/testing/poll"
)

var screenshotDirectory = flag.String("screenshots", "", "write screenshots to this `directory`")

// browser is one tab of its own Chromium process. An uncaught exception or a violation of
// the Content-Security-Policy fails the test.
type browser struct {
	t   *testing.T
	ctx context.Context

	mutex    sync.Mutex
	problems []string
}

func startBrowser(t *testing.T) *browser {
	// The default options disable background networking, and the sandbox only for root.
	options := slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.DisableGPU, chromedp.StartTimeout(testTimeout),
		chromedp.IgnoreCertErrors, // as a user who accepts the node's certificate
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
	})
	ctx, stopProcess := chromedp.NewExecAllocator(newTestContext(t), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	b := &browser{t: t, ctx: ctx}
	t.Cleanup(func() {
		closeTab()
		stopProcess()
		require.Empty(t, b.takeProblems())
	})
	require.NoError(t, chromedp.Listen(ctx, b.recordProblem))
	b.setDisplay(1280, "light")
	return b
}

func (b *browser) recordProblem(event any) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch event := event.(type) {
	case *runtime.EventExceptionThrown:
		b.problems = append(b.problems, event.ExceptionDetails.Exception.Description)
	case *log.EventEntryAdded:
		if event.Entry.Level == log.EntryLevelError && event.Entry.Source != log.EntrySourceNetwork {
			b.problems = append(b.problems, event.Entry.Text)
		}
	}
}

func (b *browser) takeProblems() (problems []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	problems, b.problems = b.problems, nil
	return problems
}

func (b *browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

func (b *browser) setDisplay(widthPixels int64, colorScheme string) {
	b.runActions(chromedp.EmulateViewport(widthPixels, 800))
	_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
		Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: colorScheme}},
	})
	require.NoError(b.t, err)
}

func (b *browser) clickElement(selector string) {
	b.t.Helper()
	b.runActions(chromedp.Click(chromedp.CSS(selector)))
}

func (b *browser) openPage(name string) {
	b.t.Helper()
	b.clickElement(fmt.Sprintf(`nav a:is([href="#%[1]s"], [href^="#%[1]s?"])`, name))
	b.waitForText("nav [aria-current]", "(?i)"+name)
}

func evaluateScript[Result any](b *browser, expression string) Result {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[Result](expression, chromedp.EvalAwaitPromise))
	require.NoError(b.t, err)
	return result
}

// waitForText waits until the visible text of the selected elements, with each run of white
// space as one space, matches pattern.
func (b *browser) waitForText(selector, pattern string) {
	b.t.Helper()
	quoted, err := json.Marshal(selector)
	require.NoError(b.t, err)
	expression := fmt.Sprintf(`[...document.querySelectorAll(%s)].filter((element) => element.checkVisibility())
		.map((element) => element.innerText ?? element.textContent).join(" ").replace(/\s+/g, " ").trim()`, quoted)
	var actual string
	err = poll.WaitUntil(b.ctx, func() error {
		text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](expression))
		if err != nil || regexp.MustCompile(pattern).MatchString(text) {
			return err
		}
		actual = text
		return fmt.Errorf("no match of %q", pattern)
	})
	require.NoError(b.t, err, "text of %q: expected %q, actual %q", selector, pattern, actual)
}

func (b *browser) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
	}
}

// selectInCard returns the selector of elements within the card of the given title.
func selectInCard(title, selector string) string {
	return fmt.Sprintf("section[aria-label=%q] %s", title, selector)
}
