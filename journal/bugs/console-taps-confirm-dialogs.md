# A tap that opened a dialog also confirmed it

**Found by** an independent model that tested the console with emulated touch.

**Symptom.** On a phone, a double tap on Delete deleted `main`, and one tap on the timeline also pressed a
button of the restore dialog.

**Cause.** The dialog opened under the finger and took input at once. The timeline opened it on `pointerup`,
and the browser aims a tap's `click` only after that.

**Fix.** A dialog ignores touches and repeated clicks that are stamped within 700 ms of its opening. The timeline
acts on `click`. Delete and Set expiry warn on `main`.

**Rejected.** Disabling the submit button for that time, which also drops Enter and leaves the other controls live.

**Cost.** A deliberate tap in the first 700 ms must be repeated.

**Tests.** `recovery`, module `console::touch`. Its taps carry timestamps, so load does not change their distance.
