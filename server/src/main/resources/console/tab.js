// What the browser's tab remembers of a sign-in. Its storage is the only place where a key outlasts a page.

const STORED_KEY = "waypost-key";
const STORED_SIGN_IN = "waypost-sign-in";
const STORED_NOTICE = "waypost-notice";

export function storedKey() {
  return sessionStorage.getItem(STORED_KEY);
}

/** Tells this sign-in from the tab's earlier ones, even those with the same key. It is empty if nobody is signed in. */
export function signInId() {
  return sessionStorage.getItem(STORED_SIGN_IN) ?? "";
}

/** @param {string} key */
export function remember(key) {
  sessionStorage.setItem(STORED_KEY, key);
  sessionStorage.setItem(STORED_SIGN_IN, signInId() || randomId());
}

/** @param {string} [notice] for the next page to show */
export function forget(notice) {
  sessionStorage.clear();
  if (notice) sessionStorage.setItem(STORED_NOTICE, notice);
}

export function takeNotice() {
  const notice = sessionStorage.getItem(STORED_NOTICE);
  sessionStorage.removeItem(STORED_NOTICE);
  return notice;
}

/** `crypto.randomUUID` is missing from a page that came over plain HTTP. */
export function randomId() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}
