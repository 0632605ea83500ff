// The modal form that every action uses, and its fields.

import { isRefusal } from "./api.js";
import {
  bindForm,
  clearNotice,
  createButton,
  createElement,
  createParagraph,
  showError,
  showNotice,
} from "./dom.js";
import { formatUtcTime, parseTime, TIME_ZONE } from "./time.js";

/** The second half of a double tap or click lands on whatever the first half has revealed. */
const DOUBLE_TAP_MILLISECONDS = 700;
/** After this, the user may leave a change that has no answer yet. */
const SLOW_CHANGE_MILLISECONDS = 8000;

export class Dialog {
  #lastAttempt = { values: "", idempotencyKey: "" };
  #hasOtherUnknownOutcome = false;
  #pendingChangeText = "";
  #lastTapTime = -Infinity;
  submitButton = createElement("button", { id: "dialog-submit", class: "primary" });
  cancelButton = createButton("Cancel", () => this.closeDialog(), { id: "dialog-cancel" });
  errorElement = createElement("p", {
    id: "dialog-error",
    class: "error",
    role: "alert",
    hidden: "",
  });
  #outcomeWarning = createElement("p", {
    id: "dialog-outcome",
    class: "warning",
    role: "alert",
    hidden: "",
  });
  #progress = createElement("p", { class: "loading", role: "status", hidden: "" });
  #fields = createElement("fieldset");
  #element = createElement("dialog", { "aria-labelledby": "dialog-title" });
  #abortController = new AbortController();
  /** Aborted when the dialog closes. */
  signal = this.#abortController.signal;

  /**
   * Opens the dialog.
   * @param {{title: string, content: Node[], submitLabel: string, handleSubmit: () => unknown,
   *   isWide?: boolean, isDestructive?: boolean}} options
   */
  constructor({
    title,
    content,
    submitLabel,
    handleSubmit,
    isWide = false,
    isDestructive = false,
  }) {
    this.submitButton.textContent = submitLabel;
    this.submitButton.classList.toggle("danger", isDestructive);
    this.#fields.append(createElement("h2", { id: "dialog-title" }, title), ...content);
    const buttons = createElement(
      "div",
      { class: "toolbar" },
      this.cancelButton,
      this.submitButton,
    );
    const footer = createElement(
      "footer",
      {},
      this.#progress,
      this.errorElement,
      this.#outcomeWarning,
      buttons,
    );
    const form = createElement("form", {}, this.#fields, footer);
    bindForm(form, handleSubmit);
    this.#element.classList.toggle("wide", isWide);
    this.#element.append(form);
    this.#element.addEventListener("cancel", (event) => {
      if (this.cancelButton.disabled) event.preventDefault();
    });
    this.#element.addEventListener("close", () => this.closeDialog());
    ignoreDoubleTap(this.#element, performance.now());
    this.#element.addEventListener("pointerdown", ({ timeStamp }) => {
      this.#lastTapTime = timeStamp;
    });
    addEventListener("popstate", () => this.closeDialog(), { signal: this.signal });
    clearNotice();
    document.body.append(this.#element);
    this.#element.showModal();
  }

  closeDialog() {
    if (this.signal.aborted) return;
    if (this.isOutcomeUnknown()) showNotice(this.#outcomeWarning.textContent);
    else if (this.#pendingChangeText) showNotice(this.#pendingChangeText);
    ignoreDoubleTap(document.body, this.#lastTapTime);
    this.#abortController.abort();
    this.#element.close();
    this.#element.remove();
  }

  /**
   * Returns the idempotency key of a new attempt. Only the previous attempt's values keep its key, so
   * submitting them again after a lost response repeats no change.
   */
  beginAttempt() {
    const controls = /** @type {HTMLInputElement[]} */ ([
      ...this.#fields.querySelectorAll("input, select"),
    ]);
    const values = JSON.stringify(controls.map(({ value }) => value.trim()));
    if (values !== this.#lastAttempt.values) {
      const idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
      this.#lastAttempt = { values, idempotencyKey };
      this.#hasOtherUnknownOutcome ||= this.isOutcomeUnknown();
    }
    return this.#lastAttempt.idempotencyKey;
  }

  /** @param {string} text Reports the attempt that has succeeded. */
  showSuccess(text) {
    const warning = " An earlier attempt with other values may have been applied too.";
    showNotice(this.#hasOtherUnknownOutcome ? text + warning : text);
  }

  /** Returns whether an attempt that failed may have made its change. */
  isOutcomeUnknown() {
    return !this.#outcomeWarning.hidden;
  }

  /**
   * Returns the value of `response`. A failure that is no refusal shows a warning, which stays until
   * an attempt succeeds, and becomes a notice when the dialog closes.
   * @template T
   * @param {string} changeName
   * @param {Promise<T>} response
   * @param {() => Promise<boolean>} [isUnchanged] Reads whether the change has had no effect so far.
   */
  async trackOutcome(changeName, response, isUnchanged) {
    try {
      const value = await response;
      this.#pendingChangeText = "";
      showError(this.#outcomeWarning, null);
      return value;
    } catch (error) {
      if (isRefusal(error)) throw error;
      const text = (await isUnchanged?.().catch(() => false))
        ? "has had no effect so far, but still may. Submit it again to complete it."
        : "may have been applied.";
      showError(this.#outcomeWarning, `The ${changeName} ${text}`);
      throw error;
    }
  }

  /** @param {string} text Replaces the warning about an earlier attempt, whose outcome is now known. */
  showEarlierOutcome(text) {
    showError(this.#outcomeWarning, text);
  }

  /** @param {string} text */
  showProgress(text) {
    this.#progress.textContent = `${text}…`;
  }

  /**
   * Runs `request` with the form disabled. Shows and returns its error, or returns `null`.
   * @param {string} progressText
   * @param {() => Promise<void>} request Must handle the abort of `signal`, which Cancel causes.
   */
  async runRequest(progressText, request) {
    const focused = document.activeElement;
    this.showProgress(progressText);
    showError(this.errorElement, null);
    this.#setBusy(true);
    try {
      await request();
      return null;
    } catch (error) {
      showError(this.errorElement, error);
      return error;
    } finally {
      this.#setBusy(false);
      if (focused instanceof HTMLElement) focused.focus();
    }
  }

  /**
   * Like `runRequest`, with Cancel disabled, for a request that cannot be canceled once it is sent.
   * @param {string} progressText
   * @param {() => Promise<void>} request
   */
  async runChange(progressText, request) {
    this.cancelButton.disabled = true;
    this.#pendingChangeText = `${progressText} has no answer yet. Its outcome will appear on this page.`;
    const cancelLabel = this.cancelButton.textContent;
    const timer = setTimeout(() => {
      this.#progress.textContent = this.#pendingChangeText;
      this.cancelButton.textContent = "Close";
      this.cancelButton.disabled = false;
    }, SLOW_CHANGE_MILLISECONDS);
    const error = await this.runRequest(progressText, request);
    clearTimeout(timer);
    this.#pendingChangeText = "";
    if (error) this.cancelButton.textContent = cancelLabel;
    this.cancelButton.disabled = false;
    // "Back", or a repeated Escape, closes the dialog regardless.
    if (error && this.signal.aborted)
      showNotice(
        `${progressText}: ${this.errorElement.textContent} ${this.#outcomeWarning.textContent}`,
      );
    return error;
  }

  /** @param {boolean} isBusy */
  #setBusy(isBusy) {
    this.#progress.hidden = !isBusy;
    this.#fields.disabled = isBusy;
    this.submitButton.disabled = isBusy;
  }
}

/**
 * @param {HTMLElement} element A dialog that opens now, or the page behind one that closes.
 * @param {number} tapTime
 */
function ignoreDoubleTap(element, tapTime) {
  const deadline = tapTime + DOUBLE_TAP_MILLISECONDS;
  // An event can be handled long after its time stamp.
  const options = { capture: true, passive: false, signal: AbortSignal.timeout(60_000) };
  /** @param {UIEvent} event */
  const cancelEvent = (event) => {
    if (event.timeStamp >= deadline || (event.type === "click" && event.detail < 2)) return;
    event.preventDefault();
    event.stopPropagation();
  };
  element.addEventListener("touchstart", cancelEvent, options);
  element.addEventListener("click", cancelEvent, options);
}

/**
 * @param {string} label
 * @param {HTMLElement} control
 */
export function createField(label, control) {
  return createElement("label", { class: "field" }, label, control);
}

/**
 * @param {string} id
 * @param {Record<string, string>} attributes
 */
export function createTextInput(id, attributes) {
  return createElement("input", {
    id,
    autocomplete: "off",
    autocapitalize: "none",
    spellcheck: "false",
    ...attributes,
  });
}

/**
 * @param {string} id
 * @param {string[]} names
 * @param {string | null | undefined} preferredName Unless `names` includes it, the user must choose.
 */
export function createSelect(id, names, preferredName) {
  const select = createElement("select", { id, required: "" });
  if (!names.includes(preferredName ?? "")) select.add(new Option("Choose a branch", ""));
  for (const name of new Set(names))
    select.add(new Option(name, name, name === preferredName, name === preferredName));
  return select;
}

/**
 * Returns a field for a local time, which shows the same instant in UTC.
 * @param {string} label
 * @param {HTMLInputElement} input
 * @param {string} relativeExample
 */
export function createTimeField(label, input, relativeExample) {
  const hint = createParagraph("", "hint");
  hint.id = `${input.id}-utc`;
  input.setAttribute("aria-describedby", hint.id);
  const updateHint = () => {
    input.setCustomValidity("");
    try {
      const time = parseTime(input.value);
      hint.textContent = time
        ? formatUtcTime(time)
        : `YYYY-MM-DD HH:MM:SS, or a relative time such as "${relativeExample}"`;
    } catch (error) {
      showError(hint, error);
      input.setCustomValidity(hint.textContent);
    }
  };
  input.addEventListener("input", updateHint);
  updateHint();
  return createElement("div", {}, createField(`${label} (${TIME_ZONE})`, input), hint);
}
