// Carries the token to another node's page, which cannot read this one's storage.
// The browser's history keeps the address, and any site that the tab goes to can read the tab's name. So the name carries
// the token encrypted, and the address carries only a key that was made for this move.

const encode = (bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes)));
const decode = (text) => Uint8Array.from(atob(text), (letter) => letter.charCodeAt(0));

/** A key is used once, so the IV need not vary. */
const CIPHER = { name: "AES-GCM", iv: new Uint8Array(12) };

const keyOf = (bytes) => crypto.subtle.importKey("raw", bytes, CIPHER.name, false, ["encrypt", "decrypt"]);

/** Returns the key. */
export async function handOver(token) {
  const key = crypto.getRandomValues(new Uint8Array(16));
  window.name = encode(await crypto.subtle.encrypt(CIPHER, await keyOf(key), new TextEncoder().encode(token)));
  return encode(key);
}

/** Fails for an address from the history, and in a browser that clears the tab's name between sites. */
export async function takeOver(key) {
  const encrypted = window.name;
  window.name = "";
  return new TextDecoder().decode(await crypto.subtle.decrypt(CIPHER, await keyOf(decode(key)), decode(encrypted)));
}
