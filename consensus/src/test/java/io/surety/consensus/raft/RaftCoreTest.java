package io.surety.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Members;
import io.surety.consensus.model.Message;
import io.surety.consensus.model.Vote;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaftCoreTest {
    private static final class Unheard implements RaftEvents {
        @Override
        public void send(String to, Message message) {}

        @Override
        public void voted(Vote vote) {}

        @Override
        public void appended(int previousTerm, Entry entry) {}

        @Override
        public void committed(Entry entry) {}

        @Override
        public void needsSnapshot(String follower) {}
    }

    @Test
    void anExceptionInAHandlerIsThrownAndNotOnlyLogged() {
        RaftCore core = new RaftCore(
                "g", "a", Members.founders(List.of("a", "b", "c")), Vote.NONE, null, List.of(), new Unheard());
        core.start(false);
        core.standAtLeadersRequest();
        core.receive("b", new Message.VoteReply(core.term(), false, true));
        assertThat(core.isLeader()).isTrue();

        // No follower can hold more than its leader, and MicroRaft fails on the entry that is not there.
        assertThatThrownBy(() -> List.of("b", "c")
                        .forEach(follower -> core.receive(follower, new Message.Accepted(core.term(), 99, 1))))
                .hasMessage("the Raft core failed");
    }
}
