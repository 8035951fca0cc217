import type { ComponentType } from 'preact';
import { useEffect, useState } from 'preact/hooks';
import { assessAudit } from './components/audit-notices.js';
import { Badge, Notice } from './components/basic.js';
import { formatCount } from './format.js';
import { type Polled, usePoll } from './hooks.js';
import { fetchAudit, fetchOverview, type Network, type Overview } from './model/api.js';
import { assessNetwork } from './model/health.js';
import { CheckoutPage } from './pages/checkout.js';
import { ExitsPage } from './pages/exits.js';
import { NettingPage } from './pages/netting.js';
import { NodesPage } from './pages/nodes.js';
import { OverviewPage } from './pages/overview.js';
import type { PageProps } from './pages/props.js';
import { SolvencyPage } from './pages/solvency.js';
import { SupportPage } from './pages/support.js';
import { WalletPage } from './pages/wallet.js';

type Pages = Record<string, ComponentType<PageProps>>;

const OPERATOR_PAGES: Pages = {
  Overview: OverviewPage,
  Nodes: NodesPage,
  Solvency: SolvencyPage,
  Netting: NettingPage,
  Exits: ExitsPage,
};
const DEVELOPMENT_PAGES: Pages = { Checkout: CheckoutPage, Wallet: WalletPage };

const getHash = (title: string) => `#${title.toLowerCase()}`;

export function App({ network }: { network: Network }) {
  const overview = usePoll(() => fetchOverview(network), 2000);
  const audit = usePoll(() => fetchAudit(network), 4000);
  const [hash, query] = useLocationHash().split(/\?(.*)/);
  const operatorPages: Pages = network.hasSupport
    ? { ...OPERATOR_PAGES, Support: SupportPage }
    : OPERATOR_PAGES;
  const pages = Object.entries(
    network.hasFaucet ? { ...operatorPages, ...DEVELOPMENT_PAGES } : operatorPages,
  );
  const [title, Page] = pages.find(([name]) => getHash(name) === hash) ?? ['Overview', OverviewPage];
  const renderLinks = (group: Pages) =>
    Object.keys(group).map((name) => (
      <a key={name} href={getHash(name)} aria-current={name === title ? 'page' : undefined}>
        {name}
      </a>
    ));
  const { genesis, networkId } = network.client;
  const height = overview.value?.ledger?.signedHeader.header.height;

  return (
    <div class="app">
      <aside>
        <nav>
          <div class="brand">
            <img src="icon.svg" width={26} height={26} alt="" />
            Nereid
          </div>
          {renderLinks(operatorPages)}
          {network.hasFaucet && <small>Development</small>}
          {network.hasFaucet && renderLinks(DEVELOPMENT_PAGES)}
        </nav>
      </aside>
      <main>
        <header class="row spread">
          <div>
            <h1>{title}</h1>
            <p class="muted">
              Network {genesis.name} · <code title={networkId}>{networkId.slice(0, 12)}</code>
              {height !== undefined && ` · ledger block ${formatCount(height)}`}
            </p>
          </div>
          <div class="row">
            <HealthBadge overview={overview} />
            {overview.value && overview.error === undefined && (
              <AuditBadge network={network} audit={audit} overview={overview.value} />
            )}
          </div>
        </header>
        {overview.error !== undefined && (
          <Notice tone="critical" title="The figures below are not current.">
            {overview.error}
          </Notice>
        )}
        {overview.value && overview.value.nodes.length > 0 ? (
          <Page key={query} network={network} overview={overview.value} audit={audit} query={query} />
        ) : (
          <p class="muted">Reading the nodes…</p>
        )}
      </main>
    </div>
  );
}

function HealthBadge({ overview: { value, error } }: { overview: Polled<Overview> }) {
  if (error !== undefined) return <Badge tone="critical">Disconnected</Badge>;
  if (!value?.nodes.length) return null;
  const { tone, label } = assessNetwork(value);
  return <Badge tone={tone}>{label}</Badge>;
}

function AuditBadge(props: PageProps) {
  const status = assessAudit(props);
  return status ? <Badge tone={status.tone}>{status.label}</Badge> : null;
}

function useLocationHash(): string {
  const [hash, setHash] = useState(location.hash);
  useEffect(() => {
    const updateHash = () => setHash(location.hash);
    addEventListener('hashchange', updateHash);
    updateHash();
    return () => removeEventListener('hashchange', updateHash);
  }, []);
  return hash;
}
