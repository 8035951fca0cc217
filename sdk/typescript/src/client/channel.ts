import type { Address } from '../encoding/address.js';
import { requireEqual } from '../errors.js';
import { ChannelView } from '../protocol/api-types.js';
import { ChannelEvidence, TitleProof, type Totals } from '../protocol/channel-types.js';
import { Chain } from './chain.js';
import { type ChannelAccess, ChannelEndpoint } from './channel-endpoint.js';
import type { CallOptions } from './deadline.js';
import { type Credit, CREDIT_CHAIN, type Debit, DEBIT_CHAIN } from './entries.js';
import type { Network } from './network.js';

const ZERO_TOTALS: Totals = { debitTotal: 0n, creditTotal: 0n, depositTotal: 0n };

/** Returns the highest of each total that the two chains' heads prove. */
export function mergeTotals({ state, credit }: ChannelEvidence): Totals {
  const first = state?.state.opening.totals ?? ZERO_TOTALS;
  const second = credit?.credit.state.opening.totals ?? ZERO_TOTALS;
  const getMaximum = (name: keyof Totals) => (first[name] > second[name] ? first[name] : second[name]);
  return {
    debitTotal: getMaximum('debitTotal'),
    creditTotal: getMaximum('creditTotal'),
    depositTotal: getMaximum('depositTotal'),
  };
}

export const computeBalance = (totals: Totals): bigint =>
  totals.depositTotal + totals.creditTotal - totals.debitTotal;

/** Read access to a channel, for its owner or a delegate. */
export class Channel {
  readonly address: Address;
  /** Outgoing payments and withdrawals: the state chain. */
  readonly debits: Chain<Debit>;
  /** Incoming payments, deposits and reclaims: the credit chain. */
  readonly credits: Chain<Credit>;
  readonly #endpoint: ChannelEndpoint;

  constructor(
    protected readonly network: Network,
    access: ChannelAccess,
  ) {
    this.#endpoint = new ChannelEndpoint(network, access);
    this.address = this.#endpoint.address;
    this.debits = new Chain(this.#endpoint, DEBIT_CHAIN);
    this.credits = new Chain(this.#endpoint, CREDIT_CHAIN);
  }

  /** Returns the balance that the latest signed states prove, in minor units. */
  async getBalance(options: CallOptions = {}): Promise<bigint> {
    return computeBalance(mergeTotals(await this.getEvidence(options)));
  }

  /** Returns the verified head of each chain, which is all that an exit needs. */
  async getEvidence(options: CallOptions = {}): Promise<ChannelEvidence> {
    const { verifier } = this.network;
    const evidence = await this.network.runCall(options, (signal) =>
      this.#endpoint.read(ChannelEvidence, '/evidence', signal),
    );
    const heads = await Promise.all([
      evidence.state && DEBIT_CHAIN.verifyRecord(verifier, evidence.state),
      evidence.credit && CREDIT_CHAIN.verifyRecord(verifier, evidence.credit),
    ]);
    for (const head of heads) if (head) requireEqual("the evidence's channel", head.channel, this.address);
    return evidence;
  }

  /** Returns the zone's unsigned summary of the channel, with `exiting` and the zone's clock. */
  getView(options: CallOptions = {}): Promise<ChannelView> {
    return this.network.runCall(options, (signal) => this.#endpoint.read(ChannelView, '', signal));
  }

  /** Returns a verified proof that the channel's title is inside its zone's newest checkpoint. */
  async getTitleProof(options: CallOptions = {}): Promise<TitleProof> {
    const proof = await this.network.runCall(options, (signal) =>
      this.#endpoint.read(TitleProof, '/title-proof', signal),
    );
    requireEqual("the title proof's channel", proof.channel, this.address);
    await this.network.verifier.verifyTitleProof(proof);
    return proof;
  }
}
