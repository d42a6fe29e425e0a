// The keys that one handshake produced.
#pragma once

#include "base/identifiers.hpp"
#include "base/time.hpp"
#include "crypto/aead.hpp"
#include "wire/extensions.hpp"

namespace kestrel {

// Must be unique for each session, direction and cipher kind.
struct FrameNonce {
  std::uint8_t path_id = 0;
  std::uint64_t packet_number = 0;
};

// The confidentiality limit of one key. It keeps an attacker's advantage below 2^-57 for frames of up to 4 KiB under
// GCM and 1 KiB under CCM (RFC 9001, appendix B). A rekey starts before it is reached.
inline constexpr std::uint64_t kMaxFramesPerKey = std::uint64_t{1} << 27;

// The sessions with one pair of incarnations share packet numbers and flows.
struct IncarnationPair {
  std::uint64_t local = 0;
  std::uint64_t peer = 0;

  bool operator==(const IncarnationPair&) const = default;
};

struct SessionParameters {
  PeerId peer{};
  std::uint32_t local_index = 0;
  std::uint32_t remote_index = 0;
  IncarnationPair incarnations;
  TimePoint peer_start_time;
  Duration clock_offset_hint{};
  TimePoint creation_time;
  bool is_initiator = false;
  std::uint64_t max_frames_per_key = kMaxFramesPerKey;
  FeatureSet features;
};

class Session {
 public:
  // Derives a key for each cipher kind from `send_secret` and from `receive_secret`.
  Session(const SessionParameters& parameters, const SecretKey& send_secret, const SecretKey& receive_secret);

  [[nodiscard]] PeerId get_peer() const { return parameters_.peer; }
  // Indexes have 24 bits. Frames to the peer carry the remote index, and frames from it the local one.
  [[nodiscard]] std::uint32_t get_local_index() const { return parameters_.local_index; }
  [[nodiscard]] std::uint32_t get_remote_index() const { return parameters_.remote_index; }
  [[nodiscard]] std::uint64_t get_peer_incarnation() const { return parameters_.incarnations.peer; }
  [[nodiscard]] IncarnationPair get_incarnations() const { return parameters_.incarnations; }
  // On the peer's clock, and no earlier than the true start of its daemon.
  [[nodiscard]] TimePoint get_peer_start_time() const { return parameters_.peer_start_time; }
  // The peer's clock in its handshake message minus the local clock when that message was handled. It is below the true
  // offset by the age of the message, retransmissions included: at most SessionTable::kInitiationLifetime.
  [[nodiscard]] Duration get_clock_offset_hint() const { return parameters_.clock_offset_hint; }
  [[nodiscard]] TimePoint get_creation_time() const { return parameters_.creation_time; }
  [[nodiscard]] bool is_initiator() const { return parameters_.is_initiator; }
  // True if both ends have named `feature` in the handshake.
  [[nodiscard]] bool has_feature(Feature feature) const { return parameters_.features.has_feature(feature); }
  [[nodiscard]] std::uint64_t get_sealed_count() const { return sealed_counts_[0] + sealed_counts_[1]; }

  // See Aead::seal and Aead::open for the buffers. Once the key of `kind` has sealed max_frames_per_key frames, seal
  // erases `buffer` and returns false.
  bool seal(CipherKind kind, FrameNonce nonce, ByteView associated_data, MutableByteView buffer);
  [[nodiscard]] bool open(CipherKind kind, FrameNonce nonce, ByteView associated_data, ByteView ciphertext_and_tag,
                          MutableByteView plaintext);

 private:
  SessionParameters parameters_;
  // Indexed by CipherKind.
  std::array<std::uint64_t, 2> sealed_counts_{};
  std::array<Aead, 2> send_ciphers_;
  std::array<Aead, 2> receive_ciphers_;
};

}  // namespace kestrel
