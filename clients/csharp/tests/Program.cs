using System;
using System.Collections.Generic;
using System.Linq;
using System.Reflection;
using System.Runtime.InteropServices;

namespace Decant.Tests
{
    /// <summary>Runs the tests that need no cluster, or one of the programs that testing/e2e starts.</summary>
    static class Program
    {
        /// <summary>Mono's shutdown can crash if a socket gets data meanwhile, so this leaves it out.</summary>
        static void Main(string[] arguments)
        {
            var code = Run(arguments);
            Console.Out.Flush();
            Exit(code);
        }

        [DllImport("libc", EntryPoint = "_exit")]
        static extern void Exit(int code);

        static int Run(string[] arguments)
        {
            switch (arguments.FirstOrDefault())
            {
                case "calls":
                    return RunInGame(typeof(Calls));
                case "renewal":
                    return RunInGame(typeof(Renewal));
                case "trust":
                    return RunInGame(typeof(Trust));
                case "talker":
                    new Talker("lobby/main").Obey();
                    return 0;
                case "talker-in-match":
                    new Talker("room/1").Obey();
                    return 0;
                default:
                    var plain = MethodsOf(typeof(Frames), typeof(BodyTests), typeof(PlayedDoor), typeof(Reading), typeof(Platform));
                    return Run(plain.Concat(ScriptPlayer.AllCases()));
            }
        }

        static int RunInGame(Type suite)
        {
            GameLoop.Install();
            return Run(MethodsOf(suite));
        }

        /// <summary>Each public static method is a test. An async one is polled until it ends.</summary>
        static IEnumerable<Test> MethodsOf(params Type[] suites) =>
            suites.SelectMany(suite => suite.GetMethods(BindingFlags.Public | BindingFlags.Static))
                .Select(method => new Test { Name = method.Name, Run = () => GameLoop.Finish(method.Invoke(null, null)) });

        static int Run(IEnumerable<Test> tests)
        {
            int passed = 0, failed = 0;
            foreach (var test in tests)
            {
                try
                {
                    test.Run();
                    passed++;
                }
                catch (Exception error)
                {
                    Console.WriteLine($"FAILED: {test.Name}\n{error.GetBaseException()}\n");
                    failed++;
                }
            }
            Console.WriteLine($"csharp: {passed} passed, {failed} failed");
            return failed == 0 && passed > 0 ? 0 : 1;
        }
    }

    sealed class Test
    {
        public string Name;
        public Action Run;
    }
}
