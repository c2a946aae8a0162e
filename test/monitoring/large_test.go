package monitoring

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
)

var pageNames = []string{"overview", "top", "nodes", "moves", "topics", "storage", "consumers"}

func TestDashboardOfALargeCluster(t *testing.T) {
	t.Parallel()
	location, b := startMock(t), startBrowser(t)
	for _, check := range []func(*browser){checkLayouts, checkTables, checkKeyboard, logResponseTimes, checkContentSecurityPolicy} {
		b.runActions(chromedp.Navigate(location))
		b.waitForText(".health", "Live nodes 997 / 1,000 Groups 10,001 .*"+regexp.QuoteMeta(markupName))
		check(b)
	}
}

func checkLayouts(b *browser) {
	for _, display := range []struct {
		widthPixels int64
		colorScheme string
	}{{320, "dark"}, {768, "dark"}, {1280, "light"}} {
		b.setDisplay(display.widthPixels, display.colorScheme)
		for _, page := range pageNames {
			b.openPage(page)
			b.waitForText("main", ".")
			b.saveScreenshot(fmt.Sprintf("large-%s-%d", page, display.widthPixels))
			require.LessOrEqual(b.t, evaluateScript[int64](b, "document.documentElement.scrollWidth"), display.widthPixels, page)
			require.Less(b.t, evaluateScript[int](b, `document.querySelectorAll("*").length`), 3000, page)
		}
		backgroundRed := evaluateScript[int](b, `Number(getComputedStyle(document.body).backgroundColor.match(/\d+/))`)
		require.Equal(b.t, display.colorScheme == "dark", backgroundRed < 128)
	}
}

func checkTables(b *browser) {
	b.openPage("moves")
	b.waitForText("tbody", `^topic-1/0 – – repair blocked `+regexp.QuoteMeta(markupName)+`.* topic-0/10 host-7 #7 host-11 #11 evacuate copying 1 MiB/s 10 s 99% of 1,000 MiB`)
	b.openPage("consumers")
	b.waitForText(selectInCard("Consumer groups", "tbody"), "^group-99 Stable classic range 12 4 at least 4,950 group-98 Stable classic range 12 4 4,900")
	b.clickElement("th:last-child button")
	b.waitForText(selectInCard("Consumer groups", "tbody"), "^group-100 Stable classic range 12 4 not measured")

	// A link selects host-2, but not host-20.
	b.openPage("nodes")
	b.waitForText("tbody", "^host-300 #300 zone-a unreachable maintenance .* host-600 #600 zone-a unreachable 50")
	b.clickElement("th:first-child button")
	b.waitForText("td:first-child", "^host-1 host-2 .* host-9 host-10 .* host-25$")
	b.clickElement("tr:nth-child(2) a")
	b.waitForText(selectInCard("Partitions", ".pager"), "^1–25 of 50 ")
	b.clickElement("tr:nth-child(2) a") // topic-1
	b.waitForText(selectInCard("Partitions", ".pager"), "^1–25 of 400 ")
	b.runActions(chromedp.KeyEvent(" DEGRADED"))
	b.waitForText(selectInCard("Partitions", ".pager"), "^1–6 of 6$")
	b.runActions(chromedp.KeyEvent(" ("))
	b.waitForText(selectInCard("Partitions", "tbody"), "^No row matches")
}

func checkKeyboard(b *browser) {
	// The seven pages and five links of the health card precede the time range and the chart.
	b.runActions(chromedp.KeyEvent(strings.Repeat(kb.Tab, 13) + kb.ArrowRight + kb.ArrowRight))
	require.Greater(b.t, evaluateScript[int](b, `document.querySelectorAll(".markers path").length`), 290)
	b.runActions(chromedp.KeyEvent(kb.Tab + kb.ArrowLeft))
	b.waitForText(".chart:focus:has(.cursor) + [aria-live=polite]", "^Produce requests of all nodes in the 2 s before")

	b.runActions(chromedp.KeyEvent(kb.Tab + kb.Enter)) // the first zone
	b.waitForText(".pager", "^1–25 of 333 ")
	b.runActions(chromedp.KeyEvent(strings.Repeat(kb.Tab, 10) + kb.Enter)) // the column "Disk"
	b.waitForText("th[aria-sort=descending], td:first-child", "^Disk host-999 host-996")
	b.runActions(chromedp.KeyEvent(strings.Repeat(kb.Tab, 25)))
	b.waitForText(":focus", "^host-927$")

	// A refresh keeps the filter, the order and the focus.
	require.True(b.t, evaluateScript[bool](b, `new Promise((resolve) => new MutationObserver(() => resolve(true))
		.observe(document.getElementById("source"), {childList: true}))`))
	b.waitForText(":focus", "^host-927$")
	b.runActions(chromedp.KeyEvent(kb.Tab + kb.Tab + kb.Enter))
	b.waitForText("tr:first-child td:first-child, .pager span, :focus", "^host-924 26–50 of 333 Next$")
}

// logResponseTimes measures the script and the layout of the largest updates.
func logResponseTimes(b *browser) {
	b.t.Log(evaluateScript[string](b, `(async () => {
		const lines = [], main = document.querySelector("main");
		function measureAction(name, action) {
			const times = Array.from({length: 9}, () => {
				const start = performance.now();
				action();
				main.offsetHeight;
				return Math.round(performance.now() - start);
			}).sort((a, b) => a - b);
			lines.push(name + ": median " + times[4] + " ms, maximum " + times[8] + " ms");
		}
		for (const [name, source] of [["overview"], ["nodes", "overview"], ["moves"], ["consumers"], ["topics"]]) {
			const page = Object.values(await import("./assets/" + name + ".js"))[0]({});
			const text = await (await fetch("dashboard/" + (source ?? name))).text();
			main.replaceChildren(...page.elements);
			measureAction("refresh " + name, () => page.update(JSON.parse(text).content, Date.now()));
		}
		const filter = main.lastChild.querySelector("input");
		measureAction("sort partitions", () => main.lastChild.querySelector("th button").click());
		filter.value = "host";
		measureAction("filter partitions", () => filter.dispatchEvent(new Event("input")));
		return lines.join("\n");
	})()`))
}

func checkContentSecurityPolicy(b *browser) {
	require.Empty(b.t, b.takeProblems())
	for directive, statement := range map[string]string{
		"require-trusted-types-for": `try { document.body.innerHTML = "<b></b>" } catch {}`,
		"img-src":                   `new Image().src = "data:,"`,
		"connect-src":               `fetch("data:,").catch(() => {})`,
		"style-src-attr":            `document.body.setAttribute("style", "color: red")`,
	} {
		require.Equal(b.t, directive, evaluateScript[string](b, `new Promise((resolve) => {
			document.onsecuritypolicyviolation = (event) => resolve(event.effectiveDirective);`+statement+`})`))
	}
	b.runActions(chromedp.Navigate("about:blank")) // all reports of the page precede this
	require.NotEmpty(b.t, b.takeProblems())
}
