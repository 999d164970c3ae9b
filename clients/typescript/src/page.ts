// The end of the browser's page, where there is one.

/**
 * Calls back when the page is reloaded, closed or left for good, behind the game's own listeners, which
 * may still send. Returns a function that takes this back.
 */
export function whenPageEnds(call: () => void): () => void {
  if (typeof window === "undefined" || !("onpagehide" in window)) return () => undefined;
  const hide = (event: PageTransitionEvent): void => {
    // A page that the browser keeps may come back, and then resumes.
    if (!event.persisted) call();
  };
  const listenLast = (): void => {
    window.removeEventListener("pagehide", hide);
    window.addEventListener("pagehide", hide);
  };
  listenLast();
  window.addEventListener("beforeunload", listenLast);
  return () => {
    window.removeEventListener("pagehide", hide);
    window.removeEventListener("beforeunload", listenLast);
  };
}
