interface NodeLocation {
  readonly url: string;
  readonly host?: string;
  readonly site?: string;
}

/**
 * Returns a random order, so that the clients of a lost gateway spread over all others. While several sites,
 * or else hosts, remain, each gateway is followed by one of another.
 */
export function shuffleGateways<G extends { readonly url: string }>(
  gateways: readonly G[],
  nodes: readonly NodeLocation[],
): G[] {
  const domains = new Map(nodes.map(({ url, host, site }) => [url, site ?? host]));
  const remaining = gateways
    .map((gateway) => ({ gateway, domain: domains.get(gateway.url) ?? gateway.url, rank: Math.random() }))
    .sort((first, second) => first.rank - second.rank);
  const order: typeof remaining = [];
  while (remaining.length > 0) {
    const index = remaining.findIndex(({ domain }) => domain !== order.at(-1)?.domain);
    order.push(...remaining.splice(Math.max(index, 0), 1));
  }
  return order.map(({ gateway }) => gateway);
}
