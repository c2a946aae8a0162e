/*
 * A model of internal/core/control/lineage during a restore drill: every node of a cluster has a copy at
 * another address, and the join addresses of the copies lead to each other. Processes 0 to
 * NODES-1 are the originals. raft.pml covers consensus, so here each site's controller is
 * one sequence of views, and it can commit at any time.
 *
 *   NODES                   Nodes of the cluster.
 *   REBOOTS                 Starts without the proof, besides the first one of each copy.
 *   DRILL_DIALS_PRODUCTION  Whether a copy gets the originals as join addresses once the drill has recovered.
 *   PRODUCTION_DIALS_DRILL  The converse.
 */

#ifndef DRILL_DIALS_PRODUCTION
#define DRILL_DIALS_PRODUCTION 0
#endif
#ifndef PRODUCTION_DIALS_DRILL
#define PRODUCTION_DIALS_DRILL 0
#endif

#include "names.pml"
#include "syntax.pml"

/* A node has one address at each site. */
#define PRODUCTION 0
#define DRILL 1
#define SITE(p) ((p) / NODES)
#define NODE(p) ((p) % NODES)
#define OTHER_PROCESS(p) (((p) + NODES) % (2 * NODES))

/* Views form a tree and are numbered in order of creation. A lineage commit is the number of its view, or 0. */
#define VIEW_SLOTS (NODES + REBOOTS + 2)

typedef View {
  unsigned prefix : 13; /* bit set of this view and all before it */
  bit address_site;     /* the controller replaces or erases all inherited addresses at once */
  byte version;
  byte last_commit;
  byte lineage[NODES];  /* 0 for the first lineage */
  byte commit[NODES]
};

typedef Process {
  /* Stored. */
  byte stored_view;
  byte lineage;
  byte rank;
  bit is_pending;
  bit has_lineage_address; /* Lineage.PeerAddress is the address of this process */
  bit is_refused;
  /* In memory. */
  bit has_moved;
  bit distrusts_addresses
};

View views[VIEW_SLOTS];
Process processes[2 * NODES];
byte controller_view[2];
byte view_count = 1, reboot_count;

#define VIEW_OF(p) views[processes[p].stored_view]
#define IS_CURRENT_IN(q, view) (view.lineage[NODE(q)] == processes[q].lineage)
#define IS_COMMITTED(p) IS_CURRENT_IN(p, VIEW_OF(p))

/* Guard.Start. A process that is down is one that takes no step, so a stop needs none. */
inline start_process(p, new_lineage) {
  printf("process %d starts with lineage %d\n", p, new_lineage);
  WHEN(new_lineage != processes[p].lineage)
    processes[p].lineage = new_lineage;
    processes[p].is_pending = true
  END;
  processes[p].has_moved = VIEW_OF(p).address_site != SITE(p);
  processes[p].distrusts_addresses = processes[p].has_moved && HAS_RULE(INHERITED_ADDRESSES_ARE_UNTRUSTED) &&
    (processes[p].is_pending || processes[p].has_lineage_address && HAS_RULE(DISTRUST_SURVIVES_RESTART))
}

inline refuse_process(p) {
  printf("process %d is refused\n", p);
  CHECK(ORIGINAL_IS_NEVER_REFUSED, SITE(p) != PRODUCTION);
  WITNESS(DRILL_IS_REFUSED, true);
  processes[p].is_refused = true
}

/* hasPrecedence. The random BootID can decide a tie either way. */
#define PRECEDENCE(p) (4 * processes[p].rank + 2 * !processes[p].is_pending + !processes[p].has_moved)

inline probe_other_process(p) {
  WHEN(!processes[OTHER_PROCESS(p)].is_refused && PRECEDENCE(OTHER_PROCESS(p)) >= PRECEDENCE(p)) refuse_process(p) END
}

/* Guard.HandleContact. */
inline finish_pending(p) {
  printf("process %d has contact with its controller\n", p);
  processes[p].is_pending = false;
  processes[p].rank = VIEW_OF(p).version + 1;
  processes[p].has_lineage_address = true
}

#define CONTROLLER_VIEW(p) views[controller_view[SITE(p)]]

hidden byte row;

inline append_view(p) {
  for (row : 0 .. NODES - 1) {
    views[view_count].lineage[row] = CONTROLLER_VIEW(p).lineage[row];
    views[view_count].commit[row] = CONTROLLER_VIEW(p).commit[row]
  }
  views[view_count].prefix = CONTROLLER_VIEW(p).prefix | BIT(view_count);
  views[view_count].address_site = CONTROLLER_VIEW(p).address_site;
  views[view_count].version = CONTROLLER_VIEW(p).version + 1;
  views[view_count].last_commit = CONTROLLER_VIEW(p).last_commit;
  controller_view[SITE(p)] = view_count;
  view_count++
}

inline commit_lineage(p) {
  printf("process %d commits its lineage in view %d\n", p, view_count);
  append_view(p);
  CONTROLLER_VIEW(p).lineage[NODE(p)] = processes[p].lineage;
  CONTROLLER_VIEW(p).commit[NODE(p)] = controller_view[SITE(p)];
  CONTROLLER_VIEW(p).last_commit = controller_view[SITE(p)]
}

inline commit_addresses(p) {
  printf("process %d commits the addresses of its site in view %d\n", p, view_count);
  append_view(p);
  CONTROLLER_VIEW(p).address_site = SITE(p)
}

/* Guard.DescribeLineage. */
#define HELLO_COMMIT(q) (IS_COMMITTED(q) && processes[q].lineage == 0 -> VIEW_OF(q).last_commit : VIEW_OF(q).commit[NODE(q)])

#define ACCEPTED 0
#define REFUSED 1
#define SUPERSEDED 2

hidden byte verdict; /* the result of check_history */
hidden byte peer_commit, acceptor_verdict;

/* checkHistory of p, without contact with the controller, which only refuses more. */
inline check_history(p, q) {
  peer_commit = HELLO_COMMIT(q);
  verdict = ACCEPTED;
  WHEN(views[peer_commit].version <= VIEW_OF(p).version)
    WHEN(!IS_CURRENT_IN(q, VIEW_OF(p)) && IS_COMMITTED(q) && HAS_RULE(SUPERSEDED_PEER_IS_REFUSED)) verdict = SUPERSEDED END;
    WHEN(!IS_IN(peer_commit, VIEW_OF(p).prefix) && HAS_RULE(HELLO_NAMES_HISTORY)) verdict = REFUSED END
  END
}

#define KNOWS_ADDRESS(p, q) \
  (VIEW_OF(p).address_site == SITE(q) && !(processes[p].distrusts_addresses && SITE(q) == PRODUCTION))

/* checkAcceptor. */
#define HAS_MISSED_LINEAGE(p, q) \
  (!IS_CURRENT_IN(q, VIEW_OF(p)) && views[VIEW_OF(p).commit[NODE(q)]].version > views[peer_commit].version)

/* p dials q, which is at the other site. */
inline run_handshake(p, q) {
  printf("process %d dials process %d\n", p, q);
  check_history(q, p);
  acceptor_verdict = verdict;
  check_history(p, q);
  CHECK(HISTORIES_ARE_SEPARATE, acceptor_verdict != ACCEPTED || verdict != ACCEPTED ||
    HAS_MISSED_LINEAGE(p, q) && !KNOWS_ADDRESS(p, q) && HAS_RULE(ACCEPTOR_IS_AT_KNOWN_ADDRESS));
  /* Guard.HandleReply. */
  WHEN(IS_CURRENT_IN(q, VIEW_OF(p)) || !HAS_RULE(REFUSAL_NEEDS_OWN_HISTORY))
    WHEN(acceptor_verdict == SUPERSEDED) refuse_process(p) END;
    probe_other_process(p)
  END
}

/* The view has the addresses of the drill, and a lineage commit for every node. NODES is at most 3. */
#define HAS_DRILL_RECOVERED(p) (VIEW_OF(p).address_site == DRILL && \
  VIEW_OF(p).commit[0] != 0 && VIEW_OF(p).commit[NODES / 2] != 0 && VIEW_OF(p).commit[NODES - 1] != 0)

#define IS_DIALED(q) (SITE(q) != SITE(self) && !processes[(q) % (2 * NODES)].is_refused && (KNOWS_ADDRESS(self, q) || \
  DRILL_DIALS_PRODUCTION && HAS_DRILL_RECOVERED(self) || PRODUCTION_DIALS_DRILL && HAS_DRILL_RECOVERED((q) % (2 * NODES))))
#define IS_NEWER_VIEW(v) (v > processes[self].stored_view && IS_IN(v, CONTROLLER_VIEW(self).prefix))

proctype Node(byte self) provided (!processes[self].is_refused) {
  do
  :: d_step { start_process(self, processes[self].lineage) }
  :: d_step { reboot_count < REBOOTS -> reboot_count++; start_process(self, 1 + reboot_count) }
  :: d_step { processes[self].is_pending && processes[self].has_moved -> probe_other_process(self) }
  :: d_step { processes[self].is_pending -> finish_pending(self) }
  :: d_step { !processes[self].is_pending && !IS_CURRENT_IN(self, CONTROLLER_VIEW(self)) -> commit_lineage(self) }
  :: d_step { CONTROLLER_VIEW(self).address_site != SITE(self) -> commit_addresses(self) }
  :: atomic {
      SELECT(VIEW_SLOTS, IS_NEWER_VIEW);
      d_step {
        printf("process %d stores view %d\n", self, choice);
        processes[self].stored_view = choice;
        WITNESS(DRILL_RECOVERS, HAS_DRILL_RECOVERED(self));
        choice = 0
      }
    }
  :: atomic { SELECT(2 * NODES, IS_DIALED); d_step { run_handshake(self, choice); choice = 0 } }
  od
}

init {
  byte number;
  atomic {
    d_step { read_environment(); views[0].prefix = BIT(0) }
    for (number : 0 .. 2 * NODES - 1) {
      start_process(number, SITE(number));
      run Node(number)
    }
  }
}
