import { type Address, parseAddress } from '../encoding/address.js';
import { requireEqual, ZoneSealedError } from '../errors.js';
import { ChannelView } from '../protocol/api-types.js';
import { ChannelEvidence, TitleProof, type Totals, type Transfer } from '../protocol/channel-types.js';
import { GrantList } from '../protocol/grant-types.js';
import { computeTransferId } from '../protocol/hashes.js';
import type { Verifier } from '../protocol/verifier.js';
import { Chain } from './chain.js';
import { type ChannelAccess, ChannelEndpoint } from './channel-endpoint.js';
import { verifyWhenConfirmed } from './confirmation.js';
import { type CallOptions, ignoreTimeout } from './deadline.js';
import { addTerms, DeliveryReader } from './deliveries.js';
import { type Credit, CREDIT_CHAIN, type Debit, DEBIT_CHAIN } from './entries.js';
import { hasErrorCode } from './http.js';
import { Ledger } from './ledger.js';
import type { Network } from './network.js';

const ZERO_TOTALS: Totals = { debitTotal: 0n, creditTotal: 0n, depositTotal: 0n };
const EXIT_READ_TIMEOUT_MILLIS = 5000;

export const findMaximum = (first: bigint, second: bigint): bigint => (first > second ? first : second);

/** Returns the highest of each total that the two chains' heads prove. */
export function mergeTotals({ state, credit }: ChannelEvidence): Totals {
  const first = state?.state.opening.totals ?? ZERO_TOTALS;
  const second = credit?.credit.state.opening.totals ?? ZERO_TOTALS;
  return {
    debitTotal: findMaximum(first.debitTotal, second.debitTotal),
    creditTotal: findMaximum(first.creditTotal, second.creditTotal),
    depositTotal: findMaximum(first.depositTotal, second.depositTotal),
  };
}

/** An exit's payout can exceed the totals, since the ledger also pays deposits that no zone credited. */
export const computeBalance = (totals: Totals, exitPayout = 0n): bigint =>
  findMaximum(totals.depositTotal + totals.creditTotal - totals.debitTotal - exitPayout, 0n);

/** Sees each verified value before a read returns it. A failure fails the read. */
export interface ChannelObserver {
  acceptEntries(debits: readonly Debit[], credits: readonly Credit[]): Promise<void>;
  acceptExit(): Promise<void>;
  annotateCredit(credit: Credit): Credit;
}

export async function verifyEvidence(
  verifier: Verifier,
  address: Address,
  evidence: ChannelEvidence,
): Promise<{ debits: Debit[]; credits: Credit[] }> {
  const [debit, credit] = await Promise.all([
    evidence.state && DEBIT_CHAIN.verifyRecord(verifier, evidence.state),
    evidence.credit && CREDIT_CHAIN.verifyRecord(verifier, evidence.credit),
  ]);
  for (const head of [debit, credit]) if (head) requireEqual("the evidence's channel", head.channel, address);
  return { debits: debit ? [debit] : [], credits: credit ? [credit] : [] };
}

/** Read access to a channel, for its owner or a delegate. */
export class Channel {
  readonly address: Address;
  /** Outgoing payments and withdrawals: the state chain. */
  readonly debits: Chain<Debit>;
  /** Incoming payments and deposits: the credit chain. */
  readonly credits: Chain<Credit>;
  readonly #endpoint: ChannelEndpoint;
  readonly #deliveries: DeliveryReader;
  readonly #observer: ChannelObserver | undefined;
  readonly #usesWatchtowers: boolean;

  constructor(
    protected readonly network: Network,
    access: ChannelAccess,
    observer?: ChannelObserver,
  ) {
    this.#endpoint = new ChannelEndpoint(network, access);
    this.#observer = observer;
    this.#usesWatchtowers = access.useWatchtowers ?? false;
    this.address = this.#endpoint.address;
    this.debits = new Chain(this.#endpoint, DEBIT_CHAIN, async (debits) => {
      await observer?.acceptEntries(debits, []);
      return debits;
    });
    this.#deliveries = new DeliveryReader(this.#endpoint);
    const acceptCredits = async (credits: readonly Credit[]) => {
      await observer?.acceptEntries([], credits);
      return observer ? credits.map((credit) => observer.annotateCredit(credit)) : credits;
    };
    this.credits = new Chain(this.#endpoint, CREDIT_CHAIN, acceptCredits, {
      needsLookup: ({ source }) => source === 'deposit',
      resolveEntry: async (credit, options) => {
        const terms = await this.runCall(options, (signal) => this.#deliveries.findTerms(credit, signal));
        return terms ? this.#describeDelivery(credit, terms) : credit;
      },
    });
  }

  /**
   * Returns the payments with exactly `reference` that the ledger has delivered after a seal, which a search
   * of `credits` omits. It needs the owner's key, and the ledger once any zone is sealed.
   */
  findDeliveries(reference: string, options: CallOptions = {}): Promise<Credit[]> {
    return this.runCall(options, async (signal) => {
      const credits: Credit[] = [];
      for (const terms of await this.#deliveries.findCandidates(reference, signal)) {
        const search = { ...options, signal, depositId: computeTransferId(terms), resolveDeliveries: false };
        for await (const credit of this.credits.list(search))
          credits.push(this.#describeDelivery(credit, terms));
      }
      return credits;
    });
  }

  /** Returns the balance that the latest signed states prove, minus what an exit has paid. It includes held money. */
  getBalance(options: CallOptions = {}): Promise<bigint> {
    return this.runCall(options, async (signal) => {
      const callOptions = { ...options, signal };
      const [evidence, exitPayout] = await Promise.all([
        this.getEvidence(callOptions),
        this.#getExitPayout(callOptions),
      ]);
      return computeBalance(mergeTotals(evidence), exitPayout);
    });
  }

  /** Returns the balance, with the part that holds reserve and the rest. No signature covers `held`. */
  getAvailableBalance(
    options: CallOptions = {},
  ): Promise<{ balance: bigint; held: bigint; available: bigint }> {
    return this.runCall(options, async (signal) => {
      const callOptions = { ...options, signal };
      const [balance, { exiting }, grants] = await Promise.all([
        this.getBalance(callOptions),
        this.getView(callOptions),
        this.listGrants(callOptions).then(
          (list) => list.grants,
          (error: unknown) => {
            // A zone of an earlier release has no holds.
            if (hasErrorCode(error, 'not_found')) return [];
            throw error;
          },
        ),
      ]);
      const held = grants
        .filter(({ terms }) => terms.kind === 'hold')
        .reduce((total, { terms, usage }) => total + terms.limits.periodLimit - usage.spent, 0n);
      return { balance, held, available: exiting || held > balance ? 0n : balance - held };
    });
  }

  /** Returns the verified head of each chain. */
  async getEvidence(options: CallOptions = {}): Promise<ChannelEvidence> {
    const { evidence, debits, credits } = await this.runCall(options, async (signal) => {
      const evidence = await this.#endpoint.read(ChannelEvidence, '/evidence', signal);
      const verify = () => verifyEvidence(this.network.answerVerifier, this.address, evidence);
      return { evidence, ...(await verifyWhenConfirmed(verify, signal)) };
    });
    await this.#observer?.acceptEntries(debits, credits);
    return evidence;
  }

  /** Returns the zone's unsigned summary of the channel, with `exiting` and the zone's clock. */
  async getView(options: CallOptions = {}): Promise<ChannelView> {
    // A gateway would hold the request for seconds, as it does during an election.
    const { zone } = parseAddress(this.address);
    if (this.network.isKnownSealed(zone)) throw new ZoneSealedError(zone);
    const view = await this.runCall(options, (signal) => this.#endpoint.read(ChannelView, '', signal));
    this.network.clock.advanceTo(view.zoneTime);
    return view;
  }

  /** Returns the zone's unsigned list of the channel's devices, mandates and holds, with its policy. */
  async listGrants(options: CallOptions = {}): Promise<GrantList> {
    const { zone } = parseAddress(this.address);
    if (this.network.isKnownSealed(zone)) throw new ZoneSealedError(zone);
    return this.runCall(options, (signal) => this.#endpoint.read(GrantList, '/grants', signal));
  }

  /** Returns a verified proof that the channel's title is inside its zone's newest checkpoint. */
  getTitleProof(options: CallOptions = {}): Promise<TitleProof> {
    return this.runCall(options, async (signal) => {
      const proof = await this.#endpoint.read(TitleProof, '/title-proof', signal);
      requireEqual("the title proof's channel", proof.channel, this.address);
      await verifyWhenConfirmed(() => this.network.verifier.verifyTitleProof(proof), signal);
      return proof;
    });
  }

  protected runCall<T>(options: CallOptions, run: (signal: AbortSignal) => Promise<T>): Promise<T> {
    return this.#endpoint.runCall(options, run);
  }

  #describeDelivery(credit: Credit, terms: Transfer): Credit {
    const delivery = addTerms(credit, terms);
    return this.#observer?.annotateCredit(delivery) ?? delivery;
  }

  async #getExitPayout(options: CallOptions): Promise<bigint> {
    const ledger = new Ledger(this.network);
    if (this.#usesWatchtowers) return (await ledger.findExit(this.address, options))?.paidTotal ?? 0n;
    const view = await this.getView(options);
    if (!view.exiting) return 0n;
    await this.#observer?.acceptExit();
    // The zone learns of a payout some blocks after the ledger made it.
    const exit = await ignoreTimeout(
      ledger.findExit(this.address, { ...options, timeoutMillis: EXIT_READ_TIMEOUT_MILLIS }),
    );
    return findMaximum(computeBalance(view.totals) - view.balance, exit?.paidTotal ?? 0n);
  }
}
