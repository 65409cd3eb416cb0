/** How a part's cluster is built. The judge needs none of it. */
export interface Blueprint {
  heapMib: number;
  /** For clients and peers both. */
  hasTls: boolean;
  /** Through proxies that can break them, or straight to a host name that can move. */
  links: 'proxied' | 'named';
  /** A shifted wall clock shows at once, at a cost for each reading. Otherwise it takes up to 2 s. */
  hasExactClocks: boolean;
}
