package io.surety.consensus.raft;

import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.handler.AppendEntriesRequestHandler;
import io.microraft.impl.handler.AppendEntriesSuccessResponseHandler;
import io.microraft.impl.handler.PreVoteRequestHandler;
import io.microraft.impl.handler.PreVoteResponseHandler;
import io.microraft.impl.handler.VoteRequestHandler;
import io.microraft.impl.handler.VoteResponseHandler;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;

/** MicroRaft's message handlers. Left to itself, it would log their exceptions, and go on with a step half made. */
final class Handlers {
    private Handlers() {}

    static Runnable of(RaftMessage received, RaftNodeImpl replica, Ports ports) {
        return switch (received) {
            case AppendEntriesRequest append ->
                new AppendEntriesRequestHandler(replica, append) {
                    @Override
                    protected void handle(AppendEntriesRequest request) {
                        ports.keepingFailure(() -> super.handle(request));
                    }
                };
            case AppendEntriesSuccessResponse accepted ->
                new AppendEntriesSuccessResponseHandler(replica, accepted) {
                    @Override
                    protected void handleResponse(AppendEntriesSuccessResponse response) {
                        ports.keepingFailure(() -> super.handleResponse(response));
                    }
                };
            case PreVoteRequest asked ->
                new PreVoteRequestHandler(replica, asked) {
                    @Override
                    protected void handle(PreVoteRequest request) {
                        ports.keepingFailure(() -> super.handle(request));
                    }
                };
            case PreVoteResponse answer ->
                new PreVoteResponseHandler(replica, answer) {
                    @Override
                    protected void handleResponse(PreVoteResponse response) {
                        ports.keepingFailure(() -> super.handleResponse(response));
                    }
                };
            case VoteRequest asked ->
                new VoteRequestHandler(replica, asked) {
                    @Override
                    protected void handle(VoteRequest request) {
                        ports.keepingFailure(() -> super.handle(request));
                    }
                };
            case VoteResponse answer ->
                new VoteResponseHandler(replica, answer) {
                    @Override
                    protected void handleResponse(VoteResponse response) {
                        ports.keepingFailure(() -> super.handleResponse(response));
                    }
                };
            default -> throw new IllegalArgumentException("MicroRaft is never given " + received);
        };
    }
}
