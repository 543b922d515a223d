package io.shardfence.simulator;

import io.shardfence.coordinator.state.CoordinatorRules;
import io.shardfence.model.KnownRace;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.raft.RecoveryRules;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.ShapedShardRules;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The known races. Each overrides the production rules that prevent it, so no server's configuration can reach it. */
public enum Race implements KnownRace, RuleSet {
    STOP_WITHOUT_DRAIN("Stop overlooks the moves of the previous leader.") {
        @Override
        public CoordinatorRules createCoordinatorRules() {
            return new CoordinatorRules() {
                @Override
                public boolean isCoveredByStop(boolean isJobMove, boolean isInherited) {
                    return !isInherited;
                }
            };
        }
    },
    MEMORY_ONLY_DRAIN("The drain awaits only moves opened in this term.") {
        @Override
        public CoordinatorRules createCoordinatorRules() {
            return new CoordinatorRules() {
                @Override
                public boolean isAwaitedByDrain(boolean isInherited) {
                    return !isInherited;
                }
            };
        }
    },
    ABORT_LOST_AT_STEP_UP("A new leader acknowledges and drops an abort in its first 10 ms.") {
        @Override
        public CoordinatorRules createCoordinatorRules() {
            return new CoordinatorRules() {
                @Override
                public boolean endsJobOnAbort(long termAgeUs) {
                    return termAgeUs >= 10_000;
                }
            };
        }
    },
    VOLATILE_STOP("Holds live in the leader's memory.") {
        @Override
        public CoordinatorRules createCoordinatorRules() {
            return new CoordinatorRules() {
                @Override
                public boolean isHoldInForce(boolean isInherited) {
                    return !isInherited;
                }
            };
        }
    },
    NO_TERM_FENCE("Shards and commits accept an earlier term.") {
        @Override
        public CoordinatorRules createCoordinatorRules() {
            return new CoordinatorRules() {
                @Override
                public boolean isCurrentReceipt(long receiptTerm, long commitTerm) {
                    return true;
                }
            };
        }

        @Override
        public ShardRules createShardRules(ClusterShape shape) {
            return new ShapedShardRules(shape) {
                @Override
                public boolean isAboveFence(Directive directive, Directive fence) {
                    return directive.getTerm() != fence.getTerm() || super.isAboveFence(directive, fence);
                }
            };
        }
    },
    STALE_LEADER_REPLY("A deposed leader answers from memory.") {
        @Override
        public CoordinatorRules createCoordinatorRules() {
            return new CoordinatorRules() {
                @Override
                public void answerQuery(Runnable answer, Consumer<Runnable> afterQuorumRead) {
                    answer.run();
                }
            };
        }
    },
    ACK_BEFORE_APPLY("The drain does not await the recipient.") {
        @Override
        public CoordinatorRules createCoordinatorRules() {
            return new CoordinatorRules() {
                @Override
                public boolean canCloseMove(boolean hasDonorApplied, boolean hasRecipientApplied) {
                    return hasDonorApplied;
                }
            };
        }
    },
    CANCEL_OVERTAKES_START("Shards ignore the order of a term's directives.") {
        @Override
        public ShardRules createShardRules(ClusterShape shape) {
            return new ShapedShardRules(shape) {
                @Override
                public boolean isAboveFence(Directive directive, Directive fence) {
                    return super.isAboveFence(directive, fence)
                            || (directive.getTerm() == fence.getTerm()
                                    && directive.getSequence() != fence.getSequence());
                }
            };
        }
    },
    UNFREEZE_ON_TIMEOUT("A timer on the donor ends a freeze after 500 ms.") {
        @Override
        public ShardRules createShardRules(ClusterShape shape) {
            return new ShapedShardRules(shape) {
                @Override
                public boolean isFreezeInForce(long frozenDurationMs) {
                    return frozenDurationMs < 500;
                }
            };
        }
    },
    VOLATILE_FREEZE("A restart of the donor ends a freeze.") {
        @Override
        public ShardRules createShardRules(ClusterShape shape) {
            return new ShapedShardRules(shape) {
                @Override
                public CopyState restoreCopyState(CopyState storedState) {
                    return storedState == CopyState.COPY_STATE_FROZEN ? CopyState.COPY_STATE_COPYING : storedState;
                }
            };
        }
    },
    WRITE_MISSES_FINAL_BATCH("A write checks the freeze when proposed, not when applied.") {
        @Override
        public ShardRules createShardRules(ClusterShape shape) {
            return new ShapedShardRules(shape) {
                @Override
                public boolean checksFreezeInLogOrder() {
                    return false;
                }
            };
        }
    },
    CLEANUP_DELETES_NEW_COPY("Cleanup deletes by chunk, not by copy id.") {
        @Override
        public ShardRules createShardRules(ClusterShape shape) {
            return new ShapedShardRules(shape) {
                @Override
                public long getStorageId(long copyId) {
                    return 0;
                }
            };
        }
    },
    RETRY_RUNS_TWICE("A retried start runs as a new command.") {
        @Override
        public CoordinatorRules createCoordinatorRules() {
            return new CoordinatorRules() {
                @Override
                public boolean isReplayedWhenRecorded(Command command) {
                    return !command.hasStart();
                }
            };
        }
    },
    STOP_SKIPS_JOBS("Holds cover only the balancer.") {
        @Override
        public CoordinatorRules createCoordinatorRules() {
            return new CoordinatorRules() {
                @Override
                public boolean isCoveredByStop(boolean isJobMove, boolean isInherited) {
                    return !isJobMove;
                }
            };
        }
    },
    WALL_CLOCK_COMMIT_TIME("Entries carry the leader's raw wall clock.") {
        @Override
        public CoordinatorRules createCoordinatorRules() {
            return new CoordinatorRules() {
                @Override
                public long getNextClusterTimeUs(long previousTimeUs, long wallTimeUs) {
                    return wallTimeUs;
                }
            };
        }
    },
    PAUSE_PROVES_CUT("A cut is confirmed without a check for later writes.") {
        @Override
        public ShardRules createShardRules(ClusterShape shape) {
            return new ShapedShardRules(shape) {
                @Override
                public boolean isCutUnchanged(long cutIndex, long lastWriteIndex) {
                    return true;
                }
            };
        }
    },
    PERMIT_OUTLIVES_MOVE("No log entry revokes a read permit.") {
        @Override
        public ShardRules createShardRules(ClusterShape shape) {
            return new ShapedShardRules(shape) {
                @Override
                public boolean revokesReadPermits() {
                    return false;
                }
            };
        }

        @Override
        public boolean needsRouterThreads() {
            return true;
        }
    },
    UNCONFIRMED_PERMIT("A leader grants a read permit without asking a quorum.") {
        @Override
        public ShardRules createShardRules(ClusterShape shape) {
            return new ShapedShardRules(shape) {
                @Override
                public boolean confirmsReadPermits() {
                    return false;
                }
            };
        }

        @Override
        public boolean needsRouterThreads() {
            return true;
        }
    },
    OLD_DISK_VOTES("A replica votes without recovering first.") {
        @Override
        public RecoveryRules createRecoveryRules() {
            return new RecoveryRules() {
                @Override
                public boolean hasEnoughAnswers(
                        int self, List<RaftMembership> memberships, Set<Integer> answeredNodes) {
                    return !memberships.isEmpty();
                }
            };
        }
    };

    private final String description;

    Race(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
