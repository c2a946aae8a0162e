// Polls one document of the node that served the page.

const DEFAULT_REFRESH_MILLIS = 2000;
/** Exceeds the node's own timeout, whose error names the cause. */
const REQUEST_TIMEOUT_MILLIS = 12_000;
/** Data counts as stale once its refresh has taken this long. */
const SLOW_REQUEST_MILLIS = 4000;

/** @template {keyof api.Documents} Name */
export class Source {
  /** @type {api.Envelope<api.Documents[Name]> | undefined} The last successful response. */
  envelope;
  /** Why `envelope` is stale or missing, or empty. */
  problem = "";
  /** The `performance.now()` of the next request. Infinite during a request. */
  #dueMillis = 0;
  #name;

  /** @param {Name} name */
  constructor(name) {
    this.#name = name;
  }

  /** @param {() => void} onChange called after `envelope` or `problem` has changed */
  async refreshIfDue(onChange) {
    const overdueMillis = performance.now() - this.#dueMillis;
    if (overdueMillis < 0) {
      return;
    }
    this.#dueMillis = Infinity;
    // The data of a page that was hidden may be old already.
    const staleDelayMillis = SLOW_REQUEST_MILLIS - (this.envelope ? overdueMillis : 0);
    const staleTimer = setTimeout(
      () => {
        this.problem ||= "waiting for the node's response";
        onChange();
      },
      Math.max(staleDelayMillis, SLOW_REQUEST_MILLIS / 10),
    );
    try {
      this.envelope = await fetchDocument(this.#name);
      this.problem = "";
    } catch (error) {
      this.problem = error instanceof Error ? error.message : String(error);
    }
    clearTimeout(staleTimer);
    this.#dueMillis = performance.now() + (this.envelope?.refresh_ms ?? DEFAULT_REFRESH_MILLIS);
    onChange();
  }
}

/** @param {string} name */
async function fetchDocument(name) {
  // fetch refuses a relative URL if that of the page includes credentials.
  const url = new URL(`dashboard/${name}`, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) }).catch(() => {
    throw new Error(`${location.host} does not answer; every other node serves this page too`);
  });
  if (!response.ok) {
    const body = await response.json().catch(() => null); // the error of a proxy is not JSON
    throw new Error(body?.message ?? `HTTP status ${response.status}`);
  }
  return response.json();
}
