// The dialog that restores an instant.

/** @import { Branch } from "./api.js" */
import { ApiError, callApi } from "./api.js";
import { createButton, getElement, showError } from "./dom.js";

const dialog = getElement("restore-dialog", HTMLDialogElement);
const timeInput = getElement("restore-time", HTMLInputElement);
const nameInput = getElement("restore-name", HTMLInputElement);
const submitButton = getElement("restore-submit", HTMLButtonElement);
const errorElement = getElement("restore-error", HTMLElement);

getElement("restore-cancel", HTMLButtonElement).addEventListener("click", () => dialog.close());

/**
 * @param {{tenant: string, branch: string, time: string, context: string}} source
 * @param {(branch: Branch) => void} handleRestored
 */
export function openRestoreDialog({ tenant, branch, time, context }, handleRestored) {
  getElement("restore-title", HTMLElement).textContent = `Restore ${branch}`;
  getElement("restore-context", HTMLElement).textContent = context;
  timeInput.value = time;
  nameInput.value = "";
  showError(errorElement, null);
  // Submitting the same values again, after a lost response, creates no second branch.
  const idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
  getElement("restore-form", HTMLFormElement).onsubmit = async (event) => {
    event.preventDefault();
    submitButton.disabled = true;
    const body = { at: timeInput.value, from: branch, name: nameInput.value.trim() || null };
    try {
      handleRestored(await callApi(["tenants", tenant, "restores"], { body, idempotencyKey }));
      dialog.close();
    } catch (error) {
      showRefusal(error);
    } finally {
      submitButton.disabled = false;
    }
  };
  dialog.showModal();
}

/** @param {unknown} error */
function showRefusal(error) {
  showError(errorElement, error);
  const nearest = error instanceof ApiError && error.nearestReachable;
  if (!nearest) return;
  const useNearest = () => {
    timeInput.value = nearest;
    showError(errorElement, null);
  };
  errorElement.append(createButton("Use that instant", useNearest, { class: "quiet" }));
}
