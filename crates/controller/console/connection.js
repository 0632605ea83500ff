// The connection URL of the selected branch.

import { listBranches } from "./api.js";
import { getElement, showNotice } from "./dom.js";
import { readView, reloadView } from "./view.js";

const urlElement = getElement("url", HTMLElement);
const showButton = getElement("show-url", HTMLElement);
let displayedUrl = "";
let isMasked = true;

/** @param {string} url An empty one hides the section, and masks the next password. */
export function showConnection(url) {
  displayedUrl = url;
  isMasked ||= !url;
  getElement("connection", HTMLElement).hidden = !url;
  const text = isMasked ? url.replace(/:[^:@]*@/, ":••••••••@") : url;
  // Assigning equal text would clear the user's selection.
  if (urlElement.textContent !== text) urlElement.textContent = text;
  urlElement.classList.toggle("masked", isMasked);
  showButton.textContent = isMasked ? "Show" : "Hide";
}

/** Reads the URL again, because a promotion or a password rotation may have replaced it. */
async function copyUrl() {
  const { tenant, branch: name } = readView();
  showNotice(`Reading the URL of ${name}…`);
  const blob = listBranches(tenant).then((branches) => {
    const url = branches.find(({ branch }) => branch === name)?.url;
    if (!url) throw new Error("the branch has been deleted or promoted.");
    return new Blob([url], { type: "text/plain" });
  });
  try {
    // Safari allows a write only during the click, so the clipboard receives a promise.
    await Promise.all([
      blob,
      navigator.clipboard.write([new ClipboardItem({ "text/plain": blob })]),
    ]);
    showNotice(`Copied the URL of ${name}.`);
  } catch (error) {
    showNotice(`Cannot copy the URL of ${name}: ${error instanceof Error ? error.message : error}`);
  }
  reloadView();
}

getElement("copy-url", HTMLElement).addEventListener("click", copyUrl);
showButton.addEventListener("click", () => {
  isMasked = !isMasked;
  showConnection(displayedUrl);
  reloadView();
});
