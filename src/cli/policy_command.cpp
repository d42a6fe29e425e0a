#include "cli/command.hpp"
#include "config/identity_files.hpp"
#include "identity/armor.hpp"

namespace kestrel {
namespace {

std::string describe_outcome(const Json& policy) {
  const std::string subject = fmt::format("Policy version {} of authority {}", policy.at("version").dump(),
                                          escape_text(policy.at("authority").get<std::string>()));
  if (!policy.at("new").get<bool>()) return subject + " changes nothing: this node has it, or a later one.";
  if (policy.at("newest_version") != policy.at("version")) {
    return fmt::format("{} is stored and merged with version {}. Of two rules for one target, the later is in force.",
                       subject, policy.at("newest_version").dump());
  }
  return subject + " is stored and in force. `kestrel status` lists the peers that lack it.";
}

Result<int> apply_policies(CommandContext& context, const std::string& path) {
  const Result<std::vector<MembershipPolicy>> policies = read_policies(path == "-" ? "/dev/stdin" : path);
  if (!policies) return make_error("{}; pass the output of `kestrel ca revoke`", policies.error().message);
  if (policies->empty()) return make_error("{:?} is empty; pass the output of `kestrel ca revoke`", path);
  std::string body;
  for (const MembershipPolicy& policy : *policies) body += encode_armor(kPolicyLabel, policy.bytes);
  return context.get_client()
      .send_request({.method = "POST", .target = "/v1/policy", .body = copy_bytes(to_bytes(body))})
      .and_then(parse_json_response)
      .map([&](const Json& reply) {
        for (const Json& policy : reply.at("policies")) context.print_result(policy, describe_outcome(policy));
        return 0;
      });
}

}  // namespace

CommandAction define_policy_command(CLI::App& command) {
  const auto path = std::make_shared<std::string>();
  command.add_subcommand("apply", "Give a signed policy to the daemon, which stores it and passes it on")
      ->add_option("FILE", *path, "The output of `kestrel ca revoke`, or - for standard input")
      ->required();
  command.require_subcommand(1);
  return [path](CommandContext& context) { return apply_policies(context, *path); };
}

}  // namespace kestrel
