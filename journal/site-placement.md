# Placement by site

Three consecutive servers formed a triple, so a list in site order put all replicas of every zone in one site, with no warning. A `region` on a server was accepted and ignored.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Forming triples | One server from each of the three sites with the most left. That succeeds whenever no site has over a third of them, so a refusal has a one-line reason | Refusing a list that is not interleaved: it leaves the work to the operator |
| Machines without a site | All replicas and watchtowers have one, or none | Treating each as a site of its own: one forgotten field would pass the check |
| Where the rule is checked | In the one function that assembles a topology, which `init` and every procedure but the drain use. The drain filters its candidates | In each command |
| A triple's watchtowers | Its own three if the pool has three for each triple, and more sets if it has more | Always by least load: with 9 and 9 it gave the same result, but only by the order of the lists |

Among equally loaded watchtowers, the assignment first takes those in the site with the most spare ones, and those on the hosts of triples that choose later. Without the second rule,
nine hosts that each run a server and a watchtower leave the last triple only its own hosts.
