import type { Polled } from '../hooks.js';
import type { Audit, Network, Overview } from '../model/api.js';

export interface PageProps {
  readonly network: Network;
  readonly overview: Overview;
  readonly audit: Polled<Audit>;
  /** What follows the `?` in the location's fragment. */
  readonly query?: string;
}
