// The entry point. The URL's fragment selects the overview or a page.

import { createAccountPage } from "./account_page.js";
import { createBlockPage, releaseBlock } from "./block_page.js";
import { createElement, createLine, getElement } from "./elements.js";
import { refreshOverview } from "./overview.js";
import { createPaymentPage } from "./payment_page.js";
import { fetchWithToken, hasToken, setToken } from "./requests.js";
import { startSection } from "./sections.js";
import { createShardPage } from "./shard_page.js";
import { pollStatus } from "./status.js";
import { createSupplyPage } from "./supply_page.js";

const PAYMENT_ID_LENGTH = 64;
const DOWNLOAD_LIFETIME_MS = 60000;

/** @param {string} title @param {string} explanation @returns {Page} */
const createErrorPage = (title, explanation) => ({
  title,
  sections: [{ subject: title, load: async () => [createLine("failure", explanation)] }],
});

/** @param {string} digits */
const describeIdLength = (digits) => `A payment id has ${PAYMENT_ID_LENGTH} hexadecimal digits, and this has ${digits.length}.`;

/** The first pattern that matches applies. @type {[RegExp, (...groups: string[]) => Page][]} */
const ROUTES = [
  [/^payments\/([0-9a-f]{64})$/, createPaymentPage],
  [/^payments\/([0-9a-f]+)$/, (digits) => createErrorPage("Invalid payment id", describeIdLength(digits))],
  [/^accounts\/(rub1[0-9a-z]{1,90})(?:\/([0-9a-f]+))?$/, createAccountPage],
  [/^supply$/, createSupplyPage],
  [/^shards\/(\d{1,3})$/, (shard) => createShardPage(Number(shard))],
  [
    /^shards\/(\d{1,3})\/blocks\/([1-9]\d{0,14})(?:\/pages\/(\d{1,9})|\/payments\/([0-9a-f]{64}))?$/,
    (shard, height, pageNumber, paymentId) =>
      createBlockPage(Number(shard), Number(height), { pageNumber: pageNumber ? Number(pageNumber) : undefined, paymentId }),
  ],
];

/** @param {string} path */
function selectPage(path) {
  for (const [pattern, createPage] of ROUTES) {
    const match = pattern.exec(path);
    if (match) return createPage(...match.slice(1));
  }
  return createErrorPage("Not found", `Expected a payment id of ${PAYMENT_ID_LENGTH} hexadecimal digits, or an address of letters and digits that starts with rub1.`);
}

/** Scrolls to the selected row of `container` once it has loaded. @param {HTMLElement} container @param {AbortSignal} signal */
function revealSelectedRow(container, signal) {
  const observer = new MutationObserver(() => {
    const row = container.querySelector(".selected");
    if (!row) return;
    observer.disconnect();
    row.scrollIntoView({ block: "center" });
  });
  observer.observe(container, { childList: true, subtree: true });
  signal.addEventListener("abort", () => observer.disconnect());
}

let pageController = new AbortController();

// The previous page's sections leave the document at once, so a late response cannot appear under a new title.
function showPage() {
  pageController.abort();
  pageController = new AbortController();
  const { signal } = pageController;
  const path = location.hash.slice(2).toLowerCase();
  const page = path ? selectPage(path) : undefined;
  const container = getElement("page");
  releaseBlock(path);
  container.hidden = !page;
  getElement("overview").hidden = Boolean(page);
  document.title = page ? `${page.title} · Rubicon Pay` : "Rubicon Pay";
  container.replaceChildren(...(page ? [createElement("h2", "", page.title), ...page.sections.map((section) => startSection(section, signal))] : []));
  scrollTo(0, 0);
  if (page) revealSelectedRow(container, signal);
  else refreshOverview(signal);
}

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("query"));
  const query = input.value.replace(/\s/g, "").toLowerCase().replace(/^0x/, "");
  history.pushState(null, "", `#/${query.startsWith("rub1") ? "accounts" : "payments"}/${encodeURIComponent(query)}`);
  showPage();
});
getElement("token-form").hidden = !hasToken();
getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(/** @type {HTMLInputElement} */ (getElement("token")).value);
  // A reload also discards what the previous token has read.
  location.reload();
});
// A link cannot send the token.
addEventListener("click", async (event) => {
  const link = event.target;
  if (!hasToken() || !(link instanceof HTMLAnchorElement) || !link.download) return;
  event.preventDefault();
  try {
    const response = await fetchWithToken(link.href);
    if (!response.ok) throw new Error((await response.json()).message);
    const href = URL.createObjectURL(await response.blob());
    Object.assign(document.createElement("a"), { href, download: link.download }).click();
    setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_LIFETIME_MS);
  } catch (error) {
    alert(`The download has failed: ${error}`);
  }
});
addEventListener("hashchange", () => {
  /** @type {HTMLFormElement} */ (getElement("lookup")).reset();
  showPage();
});
pollStatus();
showPage();
