#include "cli/argument_parser.hpp"

#include <gmock/gmock.h>

#include "program_runner.hpp"

namespace kestrel {
namespace {

using Words = std::vector<std::string>;

const Words kUnusualValues = {"[draft]", "[a,b]", "[]", "[[x]]", "++", "{}", "%%", "a]", "send"};

struct ParsedArguments {
  explicit ParsedArguments(const Words& arguments) {
    CLI::App program;
    program.fallthrough()->require_subcommand(1);
    program.add_flag("--json", is_json);
    CLI::App* send = program.add_subcommand("send");
    send->add_option("--names", names);
    send->add_option("FILE", files)->required();
    CLI::App* purge = program.add_subcommand("purge");
    purge->add_option("PEER", peer);
    purge->add_option("STREAM", stream);
    parse_arguments(program, arguments);
  }

  bool is_json = false;
  Words names;
  Words files;
  std::string peer;
  std::string stream;
};

TEST(ArgumentParserTest, PassesEveryValueUnchanged) {
  for (const std::string& value : kUnusualValues) {
    EXPECT_EQ(ParsedArguments({"send", value}).files, Words{value});
    EXPECT_EQ(ParsedArguments({"send", "a", value, "b"}).files, (Words{"a", value, "b"}));
    EXPECT_EQ(ParsedArguments({"send", "--", value}).files, Words{value});
    EXPECT_EQ(ParsedArguments({"send", "a", "--names", value}).names, Words{value});
    EXPECT_EQ(ParsedArguments({"send", "a", "--names=" + value}).names, Words{value});
    EXPECT_EQ(ParsedArguments({"purge", value}).peer, value);
    EXPECT_EQ(ParsedArguments({"purge", "post", value}).stream, value);
  }
}

TEST(ArgumentParserTest, TakesEverythingAfterTwoHyphensForPositional) {
  const ParsedArguments arguments({"send", "a", "--", "--json", "--", "-b"});
  EXPECT_EQ(arguments.files, (Words{"a", "--json", "--", "-b"}));
  EXPECT_FALSE(arguments.is_json);
}

TEST(ArgumentParserTest, NamesEverySurplusArgumentOfTheProgram) {
  const ProgramResult result = run_kestrel({"genkey", "++", "--", "surplus"});
  EXPECT_EQ(result.exit_status, kExitUsage);
  EXPECT_THAT(result.error, testing::AllOf(testing::HasSubstr("++"), testing::HasSubstr("surplus")));
}

}  // namespace
}  // namespace kestrel
